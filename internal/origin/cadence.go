package origin

import "spillway.example/spillway/internal/media/codec/opus"

// Audio counts as uneven once unevenSteps wrong steps have come with no unevenGap packets in a row, about 2 s, between them.
// An encoder that now and then corrects for its clock's drift stays under that.
const unevenSteps, unevenGap = 5, 100

// cadence checks that each Opus packet's timestamp follows from the length of the one before (RFC 7587, section 4.2).
// Chromium discards a packet that overlaps the one before it, by however little.
type cadence struct {
	timestamp uint32
	samples   int // of the latest packet; zero if that is not known

	wrong, even int    // steps in the present run of wrong ones, and good steps since the latest
	faults      uint64 // wrong steps in runs that were long enough to count
	wanted, got int    // the latest of those
}

func (c *cadence) note(timestamp uint32, samples int) {
	step, wanted := int(int32(timestamp-c.timestamp)), c.samples
	c.timestamp, c.samples = timestamp, samples
	// Lost packets, and silence that is not sent, leave gaps of whole frames. A longer gap of any size is a pause, and overlaps nothing.
	if wanted == 0 || step == wanted || step >= 2*wanted || step > wanted && step%opus.ShortestFrame == 0 {
		if c.even++; c.even >= unevenGap {
			c.wrong = 0
		}
		return
	}
	if c.wrong, c.even = c.wrong+1, 0; c.wrong >= unevenSteps {
		c.faults, c.wanted, c.got = c.faults+1, wanted, step
	}
}
