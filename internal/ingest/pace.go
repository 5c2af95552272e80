package ingest

import (
	"errors"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// maxLag is how much later than usual a packet may come and still be sent on.
	maxLag = 2 * time.Second
	// A track that stays later than that for lagTimeout, without making up lagProgress, will not catch up.
	lagTimeout, lagProgress = 3 * time.Second, 500 * time.Millisecond
	// maxLead is the longest backlog with which an encoder may open.
	maxLead = 10 * time.Second
	// maxStepBack is more than the jitter of any encoder's timestamps.
	maxStepBack = 100 * time.Millisecond
	// An encoder's clock may drift by one part in driftRatio. That is twice the error of taking 29.97 frames a second for 30.
	driftRatio = 500
)

var (
	errClockJumped = errors.New("its timestamps have jumped")
	errTooSlow     = signal.Refuse(signal.BadRequest, "the feed is over %v behind and is not catching up: its uplink or its encoder is too slow, so lower the bitrate", maxLag)
	errTooFast     = signal.Refuse(signal.BadRequest, "the feed runs faster than real time: give ffmpeg -re if it reads a file")
)

// pace compares one track's timestamps with the time of their arrival. It does no I/O.
//
// An origin learns of a queue from late sender reports. The gateway's own reports are never late, so the origin
// cannot see a queue before the gateway, and might take its backlog for live. The gateway therefore drops such a backlog itself.
type pace struct {
	firstAt, lastAt mono.Time
	firstDTS        time.Duration
	lastDTS         time.Duration
	// leastDelay is the usual delay, counted from the first packet's. It rises as fast as a clock may drift.
	leastDelay time.Duration

	lateSince mono.Time     // zero while packets are on time; moved on whenever they have made progress
	lateBy    time.Duration // the lag at that time
}

// observe takes the track's next packet, and reports whether it is too late to be sent on.
func (p *pace) observe(now mono.Time, dts time.Duration) (late bool, err error) {
	if p.firstAt == 0 {
		p.firstAt, p.firstDTS, p.lastAt, p.lastDTS = now, dts, now, dts
	}
	age, step := now.Sub(p.firstAt), dts-p.lastDTS
	delay := age - (dts - p.firstDTS)
	lag := delay - p.leastDelay
	p.leastDelay = min(p.leastDelay+now.Sub(p.lastAt)/driftRatio, delay)
	p.lastAt, p.lastDTS = now, max(dts, p.lastDTS)
	switch {
	case step < -maxStepBack || lag < -maxLag:
		return true, errClockJumped
	case -delay > maxLead+age/driftRatio:
		return true, errTooFast
	case lag <= maxLag:
		p.lateSince = 0
	case p.lateSince == 0 || lag <= p.lateBy-lagProgress:
		p.lateSince, p.lateBy = now, lag
	case now.Sub(p.lateSince) > lagTimeout:
		return true, errTooSlow
	}
	return p.lateSince != 0, nil
}
