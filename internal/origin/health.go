package origin

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/internal/origin/keyframe"
)

const (
	// longInterval is the keyframe period beyond which a viewer that has to wait for the next one breaks a promise.
	longInterval = 3 * time.Second
	// verdictTime is how long a track may lack a keyframe or a report before the operator
	// is told. It outlasts a request's answer, and a browser's wait before reporting on audio.
	verdictTime = 4500 * time.Millisecond
	// hugeKeyframe, in bytes, takes over 200 ms to cross a 10 Mbit/s link.
	hugeKeyframe = 256 << 10
	// unrepairedLimit is how many packets in a row must stay lost to show that it is not chance.
	unrepairedLimit = 2
	// memory is how long a warning outlives the last sign of its trouble.
	memory = 30 * time.Second
)

// Problem is the stable name of something that hurts a broadcast.
type Problem string

// The problems that an origin detects.
const (
	BFrames          Problem = "b-frames"
	NoKeyframes      Problem = "no-keyframes"
	Behind           Problem = "behind"
	BadFrames        Problem = "bad-frames"
	BadRepairs       Problem = "bad-repairs"
	FramesTooLarge   Problem = "frames-too-large"
	PixelFormat      Problem = "pixel-format"
	IgnoresRequests  Problem = "ignores-requests"
	CannotAsk        Problem = "cannot-ask"
	NoRepair         Problem = "no-repair"
	HugeKeyframes    Problem = "huge-keyframes"
	WrongMarkers     Problem = "wrong-markers"
	UnevenAudio      Problem = "uneven-audio"
	SlowReading      Problem = "slow-reading"
	NoSenderReports  Problem = "no-sender-reports"
	UnalignedLayers  Problem = "unaligned-layers"
	NeedsTrail       Problem = "needs-trail"
	OriginOverloaded Problem = "origin-overloaded"
)

// Warning tells the operator what is wrong with a track, and what to change.
type Warning struct {
	Problem Problem
	Text    string
}

func (w Warning) String() string { return w.Text }

// health is what the diagnosis remembers between reviews.
type health struct {
	reviewed                   mono.Time
	uneven                     counter
	needsTrailSince            mono.Time
	overflowedAt               mono.Time // when the origin's own socket last dropped packets
	logged                     []Problem
	losses                     [media.Tracks]losses
	garbled, oversized, unread [media.Tracks]counter
}

// logNew logs each problem once in a publication's life.
func (h *health) logNew(log *slog.Logger, warnings []Warning) {
	for _, w := range warnings {
		if !slices.Contains(h.logged, w.Problem) {
			h.logged = append(h.logged, w.Problem)
			log.Warn("a sender needs attention", "problem", string(w.Problem), "detail", w.Text)
		}
	}
}

// counter follows a count of troubles.
type counter struct {
	seen uint64
	at   mono.Time
}

// rising reports whether the count has risen lately.
func (c *counter) rising(now mono.Time, count uint64) bool {
	if count > c.seen {
		c.seen, c.at = count, now
	}
	return count > 0 && now.Sub(c.at) < memory
}

// losses follows whether a track's lost packets come back.
type losses struct {
	seen       assemble.Stats
	unrepaired uint64 // given up since the last repair
	at         mono.Time
}

func (l *losses) persist(now mono.Time, stats assemble.Stats) bool {
	if stats.Repaired > l.seen.Repaired || now.Sub(l.at) > memory {
		l.unrepaired = 0
	}
	if lost := stats.Lost - stats.Forgone - (l.seen.Lost - l.seen.Forgone); lost > 0 {
		l.unrepaired, l.at = l.unrepaired+lost, now
	}
	l.seen = stats
	return l.unrepaired >= unrepairedLimit
}

// h264Settings is what a recutter can tell of its encoder.
type h264Settings interface {
	BFrames() bool
	IntraRefresh() bool
	UnusualPixels() string
}

// diagnoseUplink warns of a sender that is too late to take over. Frames that are withheld break its chain,
// and then only its reports show that the next would be as old.
func (s *sender) diagnoseUplink(now mono.Time) []Warning {
	if s.orders.State == signal.OnAir || now >= s.behindUntil && s.timeline.Queue() <= election.LongestLag {
		return nil
	}
	return []Warning{{Behind, fmt.Sprintf("its media comes over %v late, so it cannot take over in time; lower its bitrate or mend its uplink, and restart it", election.LongestLag)}}
}

// diagnoseTrail warns of a standby whose trail is neither stated nor measured. A connection that leads a little seems so until the other catches up.
func (s *sender) diagnoseTrail(now mono.Time) []Warning {
	if hold.While(&s.health.needsTrailSince, s.orders.NeedsTrail, now); !s.orders.NeedsTrail || now.Sub(s.health.needsTrailSince) < signal.DefaultTrail {
		return nil
	}
	return []Warning{{NeedsTrail, fmt.Sprintf("it states no trail and seems to be another encoder than the last on air, so it cannot stand by for that one, "+
		"and would wait %v to take over; add trail= with the most by which it can be later", signal.UnknownTrail)}}
}

func (s *sender) diagnose(now mono.Time, t *upTrack) (warnings []Warning) {
	subject := "the audio"
	if t.slot != media.Audio {
		subject = "layer " + s.nameOf(t.slot)
	}
	warn := func(problem Problem, format string, args ...any) {
		warnings = append(warnings, Warning{problem, subject + " " + fmt.Sprintf(format, args...)})
	}
	overdue := t.heard.Sub(t.began) >= verdictTime

	if now.Sub(t.faultAt) < memory {
		warn(BadFrames, "has frames that cannot be carried (%v); check the encoder", t.fault)
	}
	if overdue && s.timeline.Guessed(t.slot) {
		warn(NoSenderReports, "is aligned by arrival, so it may be out of step; have the encoder send RTCP sender reports")
	}
	if overdue && s.timeline.Unrelated(t.slot) {
		warn(UnalignedLayers, "has never had a keyframe on the same picture as the other layers, so viewers cannot change layers freely; align the keyframes, or give trail=")
	}
	if t.slot == media.Audio {
		if c := &t.cadence; s.health.uneven.rising(now, c.faults) {
			warn(UnevenAudio, "has uneven timestamps (a packet of %d samples was followed by a step of %d), so browsers drop parts of it; "+
				"stamp packets by counting samples (GStreamer: opusenc perfect-timestamp=true; ffmpeg: -af aresample=async=1)", c.wanted, c.got)
		}
		return warnings
	}

	settings, isH264 := t.recutter.(h264Settings)
	if isH264 && settings.BFrames() {
		warn(BFrames, "has B-frames, which WebRTC players show out of order; set B-frames to 0 (x264: bframes=0)")
	}
	if isH264 && settings.UnusualPixels() != "" {
		warn(PixelFormat, "is %s, which most browsers and phones cannot decode; send 8-bit 4:2:0 (ffmpeg: -pix_fmt yuv420p)", settings.UnusualPixels())
	}
	if recutter, isAV1 := t.recutter.(*av1.Recutter); isAV1 && recutter.Deep() && t.codecs.Len() <= 1 {
		warn(PixelFormat, "is AV1 with 10 bits, which Chromium cannot play without a hardware decoder; send 8 bits (ffmpeg: -pix_fmt yuv420p), or H.264 beside it")
	}
	if s.reading.exactMarkers && s.reading.overrun {
		warn(WrongMarkers, "has had a marker before the end of a picture, though its URL says markers=exact; remove that from the URL")
	}
	unread := s.health.unread[t.slot].rising(now, t.unread)
	if unread {
		warn(SlowReading, "has pictures that this origin had no time to read, and freezes until its next keyframe each time; "+
			"give the origin more cores, or add markers=exact to the URL if the encoder marks only the ends of pictures")
	}
	oversized := s.health.oversized[t.slot].rising(now, t.tooLarge())
	if oversized {
		warn(FramesTooLarge, "has frames over %s, and freezes until a keyframe fits; lower the encoder's bitrate or its buffer size", frameLimit)
	}
	deaf := s.gate.Answers() == keyframe.Ignores || s.gate.Answers() == keyframe.Untested && !s.feedback.takesRequests()
	switch interval := s.gate.Interval(t.slot); {
	case oversized, unread: // which is why it lacks keyframes
	case isH264 && settings.IntraRefresh(), t.keyframes == 0 && (overdue || deaf && t.heard.Sub(t.began) > longInterval):
		warn(NoKeyframes, "sends no keyframes (IDR), so viewers cannot start; turn off intra refresh and open GOP, and set a keyframe every 2 s")
	case deaf && interval > longInterval:
		warn(IgnoresRequests, "ignores keyframe requests and goes %.0f s or more between keyframes; a failover or a lost "+
			"frame can freeze viewers for that long; set a keyframe every 2 s", interval.Truncate(time.Second).Seconds())
	}
	stats := t.assembler.Stats()
	unrepaired := s.health.losses[t.slot].persist(now, stats)
	switch {
	case s.health.garbled[t.slot].rising(now, stats.Garbled):
		warn(BadRepairs, "loses packets that the sender resends as noise, and freezes until its next keyframe each time; "+
			"update the encoder (OBS 30.1 has this fault), or use a cleaner uplink")
	case unrepaired && explainsLoss(s.health.overflowedAt, s.health.losses[t.slot].at):
		warn(OriginOverloaded, "has lost packets while this origin's own socket overflowed; move senders to another origin, or raise net.core.rmem_max")
	case unrepaired:
		warn(NoRepair, "loses packets that the sender does not send again, and freezes until its next keyframe each time; "+
			"turn on retransmission (NACK), or use a cleaner uplink")
	}
	if t.keyframeSize > hugeKeyframe {
		warn(HugeKeyframes, "has keyframes of %d kB, which delay every viewer; lower the encoder's buffer size (x264: vbv-bufsize)", t.keyframeSize/1000)
	}
	return warnings
}
