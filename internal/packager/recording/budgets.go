package recording

import (
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// The lengths on a stream's timeline by which a recording is laid out.
const (
	// maxBreak is the longest time without any frame that a replay or an export keeps. A longer break takes no time.
	// It is also how far back another layer's keyframe may lie for that layer to stand in, so no choice of layer reaches across such a break.
	maxBreak = 10 * media.Second
	// minPause is the shortest time without a picture for which anything is shown in its place.
	minPause = media.Second / 4
	// choiceTakes is how much must be known after a pause to choose among the layers, which may each return minPause after another.
	choiceTakes = (media.MaxLayers + 1) * minPause
	// maxEntry is the longest that HLS lets an entry of a playlist be.
	maxEntry = hls.MaxSegmentLength
	// fillerLength is that of the entries which fill a pause. It is a whole number of both Opus and AAC packets.
	fillerLength = 192 * media.Second / 100
	// minSilence is the shortest gap in the audio that is filled: over half a packet.
	minSilence = 11 * media.Second / 1000
	// maxAudioPacket is the longest that Opus allows. A longer piece of an audio segment is sure to have a packet.
	maxAudioPacket = 120 * media.Second / 1000
	// rounding is more than a position changes by being stored in a segment, and less than any two frames lie apart.
	rounding = media.Second / 2000
	// InFlight is how much of a publication may be on its way when the next one replaces it. No viewer gets those frames, so they are no hole.
	InFlight = 2 * minPause
	// journalLength is how much one journal covers, so that retention can delete the journals of a stream that never ends.
	journalLength = 3600 * media.Second
	// layoutMemory is how far back the segments lie that can bear on an entry of a replay.
	layoutMemory = 6 * maxBreak
)
