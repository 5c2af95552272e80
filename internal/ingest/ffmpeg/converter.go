package ffmpeg

import (
	"errors"
	"log/slog"
	"math"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media/codec/h265"
)

const (
	// A child is replaced if a packet has not come out of it after maxDelay, although heldPackets more have gone in.
	// That is more than any decoder holds back.
	maxDelay    = 2 * time.Second
	heldPackets = 24
	// catchUpTime is the least that it has from the last of those. They come all at once after a stall of the feed.
	catchUpTime = maxDelay / 2
	// maxVideoStart takes the place of maxDelay until a child's first picture. With intra refresh, that takes a whole period of the refresh.
	maxVideoStart = 15 * time.Second
	// maxGap is the longest gap in a track that a child is asked to bridge. It would fill a longer one with a burst of stale silence.
	maxGap = 2 * time.Second

	// After a failure the next child starts at once. After each further one within steadyTime of its start, the pause doubles.
	firstPause, maxPause = 250 * time.Millisecond, 4 * time.Second
	steadyTime           = 10 * time.Second

	// rounding is the most by which a timestamp changes on its way through a child.
	rounding = time.Millisecond
)

var (
	errHangs   = errors.New("it hangs, or this machine is too slow for it")
	errTooSlow = errors.New("this machine is too slow for it")
)

// Converter keeps an ffmpeg running for one track, and replaces it if it exits, hangs or falls behind. One goroutine uses it.
type Converter struct {
	// TooSlow, if set, hears that a child was working and has still fallen behind. It may call SetJob and Close.
	TooSlow func()

	program Program
	job     Job
	emit    func(output int, packet feed.Packet)
	log     *slog.Logger

	niceness  int    // of its children, if they convert video
	child     *child // nil between two
	outgoing  *child // the one before, while it yields the pictures before notBefore
	startedAt time.Time
	first     feed.Packet // the child's
	lastDTS   time.Duration
	enteredAt time.Time // when a child last ran, or could have begun
	losses    int       // since then
	format    sourceFormat
	probe     probe
	backlog   Backlog
	notBefore time.Duration // the PTS of the earliest picture that is wanted

	pause     time.Duration // after the next failure
	restUntil time.Time
	failure   error // the latest
}

// probe is a packet whose way through the child is being timed.
type probe struct {
	pts       time.Duration
	sentAt    time.Time
	followers int
	pushedAt  time.Time // when enough had followed to push it out
}

// NewConverter returns a converter that calls emit with each packet that ffmpeg makes. Each output has a goroutine of its own for that.
func NewConverter(program Program, job Job, emit func(output int, packet feed.Packet), log *slog.Logger) *Converter {
	return &Converter{program: program, job: job, emit: emit, log: log, niceness: videoNiceness, notBefore: math.MinInt64}
}

// SetJob replaces the job, for the same track and outputs, from the next child on.
func (c *Converter) SetJob(job Job) { c.job = job }

// TakeOver has the converter join a video that is running. The backlog has the pictures before its first, and it yields none before a PTS.
func (c *Converter) TakeOver(backlog Backlog, from time.Duration) {
	c.backlog, c.notBefore = backlog, from
}

// Write takes the track's next packet. It never waits for ffmpeg to read.
func (c *Converter) Write(packet feed.Packet) {
	now := time.Now()
	isVideo := c.job.video != ""
	if isVideo && (packet.AfterLoss || c.child != nil && c.format.changesAt(c.job.video, packet)) || !isVideo && packet.DTS-c.lastDTS > maxGap {
		c.Close()
	}
	if isVideo && c.child != nil && c.format.opensWithSlides() { // the child has yet to yield its one picture
		c.Close()
		c.backlog = Backlog{}
		c.Write(c.first)
		c.format.changesAt(c.job.video, packet)
	}
	if c.lastDTS = packet.DTS; isVideo {
		c.backlog.Add(c.job.video, packet)
	}
	if c.outgoing != nil {
		c.feedOutgoing(packet)
	}
	if c.child != nil {
		c.supervise(now, packet)
	}
	usable := c.child != nil || !isVideo || c.backlog.pictures != nil
	if usable || c.enteredAt.IsZero() {
		c.enteredAt, c.losses = now, 0
	} else if packet.AfterLoss {
		c.losses++
	}
	if c.child != nil {
		c.child.queue <- packet // supervise has seen to it that there is room
	} else if !now.Before(c.restUntil) && usable {
		c.start(now, packet)
	}
}

// Stranded returns how long the video has had no picture at which a child could begin.
func (c *Converter) Stranded() time.Duration { return time.Since(c.enteredAt) }

// LostAgain reports whether more has been lost in that time than what stranded it, so that a keyframe may have been sent.
func (c *Converter) LostAgain() bool { return c.losses > 1 }

// start has a new child yield the track from the latest packet on. Video is decoded from its entry point for that.
func (c *Converter) start(now time.Time, latest feed.Packet) {
	job, opening, from := c.job, []feed.Packet{latest}, max(latest.PTS, c.notBefore)
	if job.video != "" {
		opening = c.backlog.pictures
		c.backlog.replayed = len(opening) > 1
		c.format.beginAt(job.video, opening[0])
		for _, picture := range opening[1:] {
			c.format.changesAt(job.video, picture)
			c.format.opensWithSlides()
		}
		f := fit{from: from - rounding + clockStart - opening[0].DTS}
		if c.format.shape.Fields {
			f.firstField = map[bool]string{false: "top", true: "bottom"}[h265.IsBottomField(opening[0].Data)]
		}
		if c.format.slides {
			f.slidesApart = c.format.slidesApart
		}
		job = job.fitted(f)
	}
	var err error
	c.first, c.startedAt, c.probe = opening[0], now, probe{pts: from, sentAt: now.Add(from - latest.PTS)}
	if c.child, err = startChild(c.program, job, opening, c.emit, placing{c.niceness, c.notBefore, c.outgoing}); err != nil {
		c.fail(now, err)
	}
}

func (c *Converter) supervise(now time.Time, next feed.Packet) {
	select {
	case <-c.child.exited:
		c.fail(now, c.child.err)
		return
	default:
	}
	if c.probe.followers++; c.probe.followers == heldPackets {
		c.probe.pushedAt = now
	}
	switch {
	case len(c.child.queue) == queuePackets:
		c.fallBehind(now)
	case time.Duration(c.child.reached.Load()) >= c.probe.pts:
		c.probe = probe{pts: next.PTS, sentAt: now}
	case c.job.video != "" && !c.child.yielded.Load() && len(c.child.queue) <= heldPackets && now.Sub(c.startedAt) < maxVideoStart:
	case c.probe.followers > heldPackets && now.Sub(c.probe.sentAt) > maxDelay && now.Sub(c.probe.pushedAt) > catchUpTime:
		c.fallBehind(now)
	}
}

func (c *Converter) fallBehind(now time.Time) {
	if !c.child.yielded.Load() || mono.Now().Sub(mono.Time(c.child.activeAt.Load())) > catchUpTime {
		c.fail(now, errHangs)
		return
	}
	if c.fail(now, errTooSlow); c.TooSlow != nil {
		c.TooSlow()
	}
}

func (c *Converter) fail(now time.Time, err error) {
	if c.backlog.replayed && (c.child == nil || !c.child.yielded.Load() || errors.Is(err, errTooSlow)) {
		c.backlog = Backlog{} // if these pictures have failed a child, more of them would fail the next
	}
	c.Close()
	if now.Sub(c.startedAt) > steadyTime {
		c.pause = 0
	}
	c.log.Error("ffmpeg has failed, and will be started again", "error", err, "after", c.pause)
	c.failure = err
	c.restUntil, c.pause = now.Add(c.pause), min(max(2*c.pause, firstPause), maxPause)
}

// Trouble returns why several children in a row have failed, until one has run steadily.
func (c *Converter) Trouble() error {
	if c.pause <= firstPause || c.child != nil && time.Since(c.startedAt) > steadyTime {
		return nil
	}
	return c.failure
}

// Close ends the child, and returns once nothing more is emitted.
func (c *Converter) Close() {
	if c.stopOutgoing(); c.child != nil {
		c.child.stop()
		c.child = nil
	}
}
