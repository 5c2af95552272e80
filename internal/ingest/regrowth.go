package ingest

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/ffmpeg"
)

// A conversion that was made smaller tries a larger size beside itself now and then. The pause doubles with each trial
// and with each shrinking, since either shows a machine that has little to spare. See journal/bugs/conversion-stays-small.md.
const firstTrialPause, longestTrialPause = 2 * time.Second, 2 * time.Minute

// regrowth is the state of those trials.
type regrowth struct {
	trial *ffmpeg.Trial // nil between two
	lines int           // of the latest; zero if the next is to have the full size
	pause time.Duration
	dueAt time.Time
}

// rest ends any trial, and puts the next one off.
func (g *regrowth) rest() {
	if g.trial != nil {
		g.trial.Close()
		g.trial = nil
	}
	g.pause = min(cmp.Or(2*g.pause, firstTrialPause), longestTrialPause)
	g.dueAt = time.Now().Add(g.pause)
}

// claimedLines returns the size for which the conversion holds cores.
func (v *videoRoute) claimedLines() int {
	if v.regrowth.trial != nil {
		return v.regrowth.lines
	}
	return v.lines
}

// regrow takes each picture after the converter has.
func (v *videoRoute) regrow(picture feed.Packet) {
	g := &v.regrowth
	if g.trial != nil {
		ended, passed := g.trial.Write(picture)
		if ended {
			g.rest()
		}
		if passed {
			v.lines, v.mostLines, g.lines = g.lines, g.lines, 0
			v.describe()
		}
		return
	}
	if v.lines >= v.fullLines() || time.Now().Before(g.dueAt) {
		return
	}
	// After a failure it tries the next size down, and after the last of those the full size again.
	if g.lines = fewer(g.lines); g.lines <= v.lines {
		g.lines = v.fullLines()
	}
	if v.tools.cores.trade(&v.share, v.cost(g.lines)) {
		g.trial = v.converter.Try(v.job(g.lines))
	} else {
		g.rest()
	}
}
