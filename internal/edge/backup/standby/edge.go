package standby

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// Edge is what a backup needs of its node's edge.
type Edge interface {
	Condition() message.Condition
	Candidates() []transport.Candidate
	// SenderHeardAt returns when the edge last had a sign of a sender of a session's first stream, or zero.
	SenderHeardAt(*message.Description) mono.Time
	// HoldsSeat reports whether a session has a seat at the edge.
	HoldsSeat(session string) bool
	// StandBy opens a standby for another edge's session.
	StandBy(*message.Description, transport.StandbyWatcher) (Standby, error)
}

// Standby is an edge's idle end of another edge's session.
type Standby interface {
	// ExpectCheck says that the viewer has connected to its owner.
	ExpectCheck()
	// SetLines takes all the streams that the viewer has added since its offer, and the lines that it has now dropped.
	SetLines(added []string, dropped []int)
	// KeepsUp reports whether the edge has the streams of those lines about as promptly as an owner with these lags.
	KeepsUp(lags []time.Duration) bool
	// These six are as in transport.Session.
	Restarted(local, peer transport.Credentials)
	Recall(paths []udp.Ends, selected bool)
	ViewerMoved(paths []udp.Ends)
	Probe(since mono.Time)
	AnsweredAt() mono.Time
	ReadFlag(*transport.FlagReading)
	// TakeOver goes on with the session, or says why not. Unless that is ErrNoRoomYet, it closes the standby.
	TakeOver(Migration) error
	// Abort is as in transport.Session.
	Abort()
	Close()
}
