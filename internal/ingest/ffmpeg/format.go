package ffmpeg

import (
	"time"

	"spillway.example/spillway/internal/ingest/feed"
)

const (
	// ratePictures is how many pictures ffmpeg learns the frame rate from, at most.
	ratePictures = 6
	// maxSpeedup is how far the frame rate may rise, and the layers' bitrates with it. It is above the jitter of a camera's timestamps.
	maxSpeedup = 1.3
	// A source counts as slides from when most of its pictures are slidesInterval apart, until they come twice as often.
	slidesInterval = 240 * time.Millisecond
)

// sourceFormat follows what ffmpeg learns once, from its first pictures: their shape, and the frame rate by which x264 shares out its bits.
// Its zero value is for a child that has had no picture.
type sourceFormat struct {
	shape        feed.Shape
	first, group span // the child's first pictures, and those since the last entry point
	// These are seconds between pictures, or zero until a group has ended: in the source's latest group, and when the child began.
	latest, atStart float64
	slides          bool
	slidesApart     time.Duration
}

// span is a run of pictures.
type span struct {
	from, until time.Duration
	pictures    int
	rare        int // those that came slidesInterval or more after the one before
}

func (s *span) add(dts time.Duration) {
	if s.pictures == 0 {
		s.from = dts
	} else if dts-s.until >= slidesInterval {
		s.rare++
	}
	s.until = dts
	s.pictures++
}

func (s *span) interval() float64 { return (s.until - s.from).Seconds() / float64(s.pictures-1) }

// beginAt takes a new child's first picture.
func (f *sourceFormat) beginAt(codec feed.Codec, picture feed.Packet) {
	*f = sourceFormat{latest: f.latest, slides: f.slides, slidesApart: f.slidesApart}
	f.changesAt(codec, picture)
}

// changesAt takes the next picture, and reports whether a new child should begin with it.
func (f *sourceFormat) changesAt(codec feed.Codec, picture feed.Packet) bool {
	if f.group.add(picture.DTS); f.first.pictures < ratePictures {
		f.first.add(picture.DTS)
	}
	if !feed.IsEntryPoint(codec, picture.Data) {
		return false
	}
	if shape := feed.ShapeOf(codec, picture.Data); f.shape == (feed.Shape{}) {
		f.shape = shape
	} else if shape != (feed.Shape{}) && shape != f.shape {
		return true
	}
	if f.group.until-f.group.from < time.Second {
		return false
	}
	if f.atStart == 0 {
		// If the groups on both sides of a slow start are faster, the encoder skips pictures after keyframes, and another child would do no better.
		if f.atStart = f.first.interval(); f.latest != 0 {
			f.atStart = min(f.atStart, max(f.latest, f.group.interval()))
		}
	}
	wasSlides, mostlyRare := f.slides, 2*f.group.rare >= f.group.pictures
	f.latest, f.group = f.group.interval(), span{}
	f.slidesApart = time.Duration(f.latest * float64(time.Second))
	f.slides = mostlyRare || wasSlides && f.latest > slidesInterval.Seconds()/2
	return f.atStart > maxSpeedup*f.latest || f.slides != wasSlides
}

// opensWithSlides takes the source for slides if its first two pictures, which it has just had, are far apart. The next entry point may be minutes away.
func (f *sourceFormat) opensWithSlides() bool {
	opens := f.latest == 0 && !f.slides && f.first.pictures == 2 && f.first.until-f.first.from >= slidesInterval
	if opens {
		f.slides, f.slidesApart = true, f.first.until-f.first.from
	}
	return opens
}
