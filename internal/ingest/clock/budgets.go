package clock

import (
	"time"

	"spillway.example/spillway/internal/control/signal"
)

const (
	// jitter is more than any encoder's timestamps are uneven by.
	jitter = 100 * time.Millisecond
	// maxSkew is how much later than the others a track may stay before it is moved back into step.
	maxSkew = 2 * jitter
	// settleTime is how long a late track is watched, to tell a clock that has stood still from a backlog that is draining.
	settleTime = 2 * maxSkew
	// muxSpread is how far apart a muxer may put the tracks of one instant: the longest that a decoder buffers (H.222.0, 2.4.2.6).
	muxSpread = time.Second

	// maxLag is how much later than usual a packet may come and still be sent on.
	maxLag = 2 * time.Second
	// A feed that stays later than that for lagTimeout, without making up lagProgress, will not catch up.
	lagTimeout, lagProgress = 3 * time.Second, 500 * time.Millisecond
	// maxLead is the longest backlog with which an encoder may open.
	maxLead = 10 * time.Second
	// An encoder's clock may drift by one part in driftRatio. That is twice the error of taking 29.97 frames a second for 30.
	driftRatio = 500

	// maxReordering is the most pictures that may be decoded between a picture's decoding and its showing.
	maxReordering = 16
)

// The errors of a feed that does not run in real time.
var (
	ErrTooSlow = signal.Refuse(signal.BadRequest, "the feed is over %v behind and is not catching up: its uplink or its encoder is too slow, so lower the bitrate", maxLag)
	ErrTooFast = signal.Refuse(signal.BadRequest, "the feed runs faster than real time: give ffmpeg -re if it reads a file")
)
