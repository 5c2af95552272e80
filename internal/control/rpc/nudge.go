package rpc

import (
	"sync/atomic"
	"time"
)

// A stream has one small message under way at a time, so TCP learns of its loss only by a timer of 200 ms or more. That is too late
// for an edge's lease. A caller whose reply is overdue therefore sends a nudge, which is an empty message, and the other end echoes it.
// Whichever end lacks a packet then sees a later one, and TCP repairs the hole within a round trip. See journal/nudges.md.
const (
	// nudgesHeader is in the upgrade's response if the called node echoes nudges. Release 0.7.1 does not.
	nudgesHeader = "Spillway-Nudges"
	// nudgeSlack is how much longer than usual a call may take before it is nudged, and again between nudges.
	nudgeSlack = 25 * time.Millisecond
	// mostNudges of one call are sent. By then TCP's own timer is due.
	mostNudges = 4
)

// nudger times the nudges of one stream. A nil one sends none.
type nudger struct {
	timer *time.Timer
	left  atomic.Int32
	gap   atomic.Int64
	usual time.Duration // a call's smoothed time, so that a queue which holds up every call adds few nudges
}

func newNudger(send func()) *nudger {
	n := new(nudger)
	n.timer = time.AfterFunc(time.Hour, func() {
		if n.left.Add(-1) >= 0 {
			n.timer.Reset(time.Duration(n.gap.Load()))
			send()
		}
	})
	n.timer.Stop()
	return n
}

// await begins to wait for a reply. Call its result once that has come.
func (n *nudger) await() (answered func()) {
	if n == nil {
		return func() {}
	}
	const smoothing = 4
	began, gap := time.Now(), n.usual+nudgeSlack
	n.left.Store(mostNudges)
	n.gap.Store(int64(gap))
	n.timer.Reset(gap)
	return func() {
		n.left.Store(0)
		n.timer.Stop()
		n.usual += (time.Since(began) - n.usual) / smoothing
	}
}
