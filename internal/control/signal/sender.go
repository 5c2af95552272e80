package signal

import "time"

// MaxPriority bounds a sender's priority, on either side of zero.
const MaxPriority = 1000

// Rank is a sender's place among those of its stream. The zero Rank is that of one which gave no priority.
type Rank struct {
	Priority int
	StandsBy bool // it stays connected while it is outranked
	// OwnEncoder says that no other connection shares its encoder, so it may be asked for keyframes without a permit.
	OwnEncoder bool
	Trail      Trail
	// Twins is a name that senders share if they send each frame at the same moment. No trail is assumed between them.
	Twins string
}

// SamePlace reports whether two senders gave the same priority, or both gave none.
func (r Rank) SamePlace(other Rank) bool {
	return r.Priority == other.Priority && r.StandsBy == other.StandsBy
}

const (
	// DefaultTrail applies to a sender that states no trail, and follows or replaces another without having stood by.
	// It is the most that keeps a takeover under 5 s with a keyframe every 2 s.
	DefaultTrail = 2500 * time.Millisecond
	// UnknownTrail applies to a standby that states no trail, and has been seen to be another encoder. Such a standby is closed, but
	// it may be connected as the sender on air fails. This is more than an SRT buffer or a hop over HLS delays a source by.
	UnknownTrail = 30 * time.Second
	// MaxTrail is the longest trail that a sender can state, or an origin can measure.
	MaxTrail = 10 * time.Minute
)

// Trail is a sender's trail= parameter: the most by which a picture can leave it later than it leaves any other sender of the stream.
// No node can see a delay in front of an encoder, so a takeover skips this much. The zero Trail is that of a sender that stated none.
type Trail struct {
	Stated bool
	Length time.Duration // zero unless Stated
}

// OrDefault returns the stated trail, or else DefaultTrail.
func (t Trail) OrDefault() time.Duration {
	if t.Stated {
		return t.Length
	}
	return DefaultTrail
}

// SenderState says whether viewers see a sender.
type SenderState string

// The states of a sender's session.
const (
	Starting   SenderState = "starting" // it has yet to bring a keyframe that viewers can be shown
	OnAir      SenderState = "on-air"
	StandingBy SenderState = "standby"
	Ended      SenderState = "ended"
	// Stalled is shown to operators in place of the others, while a session lives but its media has stopped.
	Stalled SenderState = "stalled"
)

// EndingMemory is how long a sender's status says why its session was closed. It outlasts the 30 s that stock encoders take to notice.
const EndingMemory = time.Minute

// SenderStatus is what a sender can learn of its own session.
type SenderStatus struct {
	State    SenderState `json:"state"`
	Warnings []string    `json:"warnings,omitempty"`
	// TakesOver says that a standby outranks the sender on air, and will take its place once it has proved steady.
	TakesOver bool `json:"takes_over,omitempty"`
	// Chosen is set while an operator's choice comes before the priorities. It says whether this is the chosen sender.
	Chosen *bool `json:"chosen,omitempty"`
	// QuietMS is the time since the latest packet of its picture, or of its sound if it has no picture.
	// A browser cannot read from the receiver reports that its packets have stopped arriving.
	QuietMS int64 `json:"quiet_ms,omitempty"`
	// Reason and Detail say why the session has ended, if publishing again would not help.
	Reason Reason `json:"reason,omitempty"`
	Detail string `json:"detail,omitempty"`
}
