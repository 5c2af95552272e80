package overload

import (
	"math"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// A turn is for leastTurn bytes at least, and otherwise for no longer than turnSlack.
	leastTurn = 1300
	// turnSlack is how much unused time a group may make up for, since its members' ticks come late.
	turnSlack = fullQueue / 3
)

// lane holds the members of a group to its pace, on whichever shards they are.
type lane struct {
	byteTime atomic.Uint64 // the bits of a float64: nanoseconds for one byte; zero if there is no limit
	freeAt   atomic.Int64
}

func (l *lane) setPace(bitrate float64) { l.byteTime.Store(math.Float64bits(8e9 / max(bitrate, 1))) }

// book takes some bytes, or gives them back if they are negative, and returns when they may leave.
func (l *lane) book(now mono.Time, bytes int) mono.Time {
	takes := time.Duration(float64(bytes) * math.Float64frombits(l.byteTime.Load()))
	for {
		was := l.freeAt.Load()
		from := max(mono.Time(was), now.Add(-turnSlack))
		if l.freeAt.CompareAndSwap(was, int64(from.Add(takes))) {
			return from
		}
	}
}

func (l *lane) longestTurn() int {
	return max(int(min(float64(turnSlack)/math.Float64frombits(l.byteTime.Load()), math.MaxInt32)), leastTurn)
}

// Member is a viewer as one who may share a bottleneck with some others. Its shard calls its methods.
type Member struct {
	pattern    atomic.Uint64            // the shard writes it
	sufferedAt atomic.Int64             // and this: when it last met a long queue, or lost much of a train
	group      atomic.Pointer[subgroup] // the control loop writes these
	steps      atomic.Int32
	belief     float32 // that it belongs to its group, as in pattern.evidence

	booked, used int32 // bytes, of its next turn and in its last
	turnAt       mono.Time
	lastWait     time.Duration
	runsAt       [2]mono.Time // when its last two runs of losses began, the latest first
}

// Lowered returns how many layers the viewer must go without for the sake of its group.
func (m *Member) Lowered() int { return int(m.steps.Load()) }

// pacedLane returns that of its group, or nil if it is not paced.
func (m *Member) pacedLane() *lane {
	if g := m.group.Load(); g != nil && g.lane.byteTime.Load() != 0 {
		return &g.lane
	}
	return nil
}

// Paced reports whether the viewer takes turns with others.
func (m *Member) Paced() bool { return m.pacedLane() != nil }

// Allowance returns how many bytes it may be sent now.
func (m *Member) Allowance(now mono.Time) int {
	switch l := m.pacedLane(); {
	case l == nil:
		return math.MaxInt
	case m.booked > 0 && now >= m.turnAt:
		return int(m.booked)
	case m.booked == 0 && now >= mono.Time(l.freeAt.Load()):
		return l.longestTurn()
	}
	return 0
}

// EndTick gives back a turn that has come, since what was sent has been charged. If the viewer has more to be sent,
// it books the next. It returns when that comes, or Never.
func (m *Member) EndTick(now mono.Time, more bool) mono.Time {
	l := m.pacedLane()
	if l == nil {
		return mono.Never
	}
	if m.booked > 0 && now >= m.turnAt {
		l.book(now, -int(m.booked))
		m.booked = 0
	}
	if m.booked == 0 && more {
		m.booked = int32(min(max(2*int(m.used), leastTurn), l.longestTurn()))
		m.turnAt, m.used = l.book(now, int(m.booked)), 0
	}
	if m.booked == 0 {
		m.used = min(m.used, leastTurn)
		return mono.Never
	}
	return m.turnAt
}

// noteSuffering takes a report. A viewer that has stalled shows long waits too, but each is shorter than the last.
// One burst on its own link can take a whole keyframe, and among thousands it does so for dozens at once. So loss counts from the second run on.
func (m *Member) noteSuffering(now, sentAt mono.Time, received, lost int, wait time.Duration) {
	if wait > m.lastWait && m.lastWait >= Interval/2 || lost > 1 && 2*lost >= received && sentAt.Sub(m.runsAt[1]) < group/2 {
		m.sufferedAt.Store(int64(now))
	}
	if wait >= 0 {
		m.lastWait = wait
	}
}

func (m *Member) suffers(now mono.Time) bool {
	return now.Sub(mono.Time(m.sufferedAt.Load())) < group/4
}

func (m *Member) note(sentAt mono.Time, troubled bool) {
	was := m.pattern.Load()
	p := unpack(was)
	if p.note(sentAt, troubled); p.pack() != was {
		m.pattern.Store(p.pack())
	}
}
