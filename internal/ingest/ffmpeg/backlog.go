package ffmpeg

import "spillway.example/spillway/internal/ingest/feed"

// maxBacklogBytes holds x264's default of 250 pictures between keyframes, at 30 Mbit/s and 30 frames a second.
const maxBacklogBytes = 32 << 20

// Backlog holds a video's pictures since its latest entry point, so that a child can begin without waiting for the next.
// It is empty after a loss, and once it has outgrown its bounds.
type Backlog struct {
	pictures []feed.Packet
	bytes    int
	replayed bool // a child has had to catch up on them
}

// Add takes the video's next picture.
func (b *Backlog) Add(codec feed.Codec, picture feed.Packet) {
	enters := feed.IsEntryPoint(codec, picture.Data)
	b.add(picture, enters, enters)
}

// Extend is Add for a child that must yield the very next pictures. It keeps an earlier start through an intra refresh, after which ffmpeg shows nothing for a whole period.
func (b *Backlog) Extend(codec feed.Codec, picture feed.Packet) {
	enters := feed.IsEntryPoint(codec, picture.Data)
	b.add(picture, enters, enters && !feed.IsPredicted(codec, picture.Data))
}

func (b *Backlog) add(picture feed.Packet, enters, restarts bool) {
	if restarts || picture.AfterLoss || len(b.pictures) == queuePackets || b.bytes+len(picture.Data) > maxBacklogBytes {
		*b = Backlog{}
	}
	if enters || b.pictures != nil {
		b.pictures, b.bytes = append(b.pictures, picture), b.bytes+len(picture.Data)
	}
}
