// Package budget has every time that migrations use, besides those of package lease. Safety depends on none of them.
package budget

import (
	"time"

	"spillway.example/spillway/internal/edge/lease"
)

// The distances between edges that the other times allow for.
const (
	// MaxRoundTrip is the longest at which renewals are granted before the owner would claim the pact.
	MaxRoundTrip = 120 * time.Millisecond
	// FarRoundTrip is the longest to a backup in another zone, whose pact has an Extension. A call that loses one packet must still end within a second.
	FarRoundTrip = CallTimeout * 35 / 100
	// NearRoundTrip is the longest that a keyframe may wait for, since a playout buffer hides it.
	NearRoundTrip = 15 * time.Millisecond
)

// Extension returns what a pact between two zones adds to its terms, and to both sides' patience, given the round trip to its backup.
// The patience grows by two round trips, and by up to a third as the term comes to outlast a lost packet.
func Extension(roundTrip time.Duration) (term, patience time.Duration) {
	term = lease.Extension(roundTrip)
	return term, 2*roundTrip + (term-roundTrip)/3
}

// OwnerMargin returns what a lease.Margin adds to the owner's patience. The rest is for the arbiters, whose calls may be late too.
func OwnerMargin(margin time.Duration) time.Duration { return margin * 6 / 7 }

// CallLimit returns how long a call may take on an open connection. A far node's may lose a packet twice, since connecting again
// would take longer still, and the sessions of its pact would have no backup there meanwhile.
func CallLimit(roundTrip time.Duration) time.Duration {
	const trips = 7
	return min(max(CallTimeout, trips*roundTrip), DialTimeout)
}

// When a side of a pact takes the other for failed.
const (
	// OwnerPatience is how long after its last granted renewal an owner claims the pact. One that is alive
	// so claims before its backup does, and has the verdict of nearby arbiters before its term ends.
	OwnerPatience = 250 * time.Millisecond
	// BackupPatience is the silence after which a backup claims the pact. It is the longest that keeps the gap in the audio under 0.5 s.
	BackupPatience = 370 * time.Millisecond
	// ClosedPatience applies if the owner's connection has closed, since its process has most likely ended. Viewers are then nominated by the end of the term.
	ClosedPatience = 250 * time.Millisecond
	// RedialTime is how long an owner that is alive then has to connect again.
	RedialTime = 200 * time.Millisecond
	// StallPatience applies if either edge has lately stalled and come back, or the backup cannot carry the sessions.
	// Viewers are then better off waiting out another stall than migrating.
	StallPatience = 900 * time.Millisecond
	// PausePatience applies if the owner's machine still takes connections for it. It outlasts a pause of 0.6 s,
	// and leaves even a second backup time to take over before our clients ask again.
	PausePatience = 800 * time.Millisecond
	// ConnectAfter is the silence after which the backup connects to the owner's machine, to have the outcome by BackupPatience.
	ConnectAfter = BackupPatience - MaxRoundTrip - 30*time.Millisecond
	// SecondPatience is how long after winning its pact the second backup leaves the succession to the first.
	// The two can notice the owner's silence a renewal's interval apart.
	SecondPatience = lease.RenewInterval + 100*time.Millisecond
	// ProbeLead is how long before its claim a side begins to call the arbiters, so that the claim does not wait for that round trip.
	ProbeLead = 50 * time.Millisecond
	// StockWait is how long a session whose client never asks again is kept without media. That client's consent lapses after 30 s.
	StockWait = 25 * time.Second
	// AbandonAfter is how long a side goes on claiming a pact. Every viewer has given its session up by then.
	AbandonAfter = 30 * time.Second
)

// Appeals to the viewer, by an owner whose zone is cut off.
const (
	// AppealAfter is how long after its term an owner leaves a session to a backup in another zone, unless the arbiters are far.
	// A backup that reaches the viewer only after the appeal has begun leaves the session to neither.
	AppealAfter = 2 * time.Second
	// NominationTime is how long a nomination may take to move the viewer's feedback.
	NominationTime = 500 * time.Millisecond
	// ReportGap is the longest between a browser's receiver reports.
	ReportGap = 1500 * time.Millisecond
	// AppealGap is the time between the owner's sender reports.
	AppealGap = lease.RenewInterval
	// FlagGap is the time between checks about a viewer's flag.
	FlagGap = 60 * time.Millisecond
	// FlagLife is how long an answer holds.
	FlagLife = NominationTime / 2
	// FlagNotice is how long an owner has seen the flag up before it appeals. A backup that has had its nomination followed
	// within as long of finding the flag down is therefore the only edge that can send. Any other must wait for a report.
	FlagNotice = 2 * NominationTime
	// FlagPatience is how long a backup awaits one.
	FlagPatience = 2 * time.Second
	// FlagPatienceAgain applies once it has found the flag down. The viewer is then within its reach, and the owner has probably stopped.
	FlagPatienceAgain = 3 * FlagPatience
	// FlagPoll is how often a backup looks for the answer.
	FlagPoll = 10 * time.Millisecond
	// SilentWithOwner is the longest before the end of its owner's term that a stream can have fallen silent by the same fault.
	SilentWithOwner = lease.Term + time.Second
	// SenderPoll is how often a backup then looks for a sender.
	SenderPoll = 20 * time.Millisecond
	// ReclaimWithin is how long an owner that can be reached again takes to win its appeal, by two reports, and to open a new pact.
	ReclaimWithin = 2*ReportGap + PactInterval
	// TestimonyWithin is how long the viewer may take to report. GStreamer takes over 6 s.
	TestimonyWithin = 8 * time.Second
)

// What counts as a stall.
const (
	// StallLimit is how late a step must come to show that the process has stood still.
	StallLimit = 30 * time.Millisecond
	// StallGap between two renewals shows that the owner has stalled.
	StallGap = 2 * lease.RenewInterval
	// StallMemory is how long a stall is remembered.
	StallMemory = 30 * time.Second
	// WakingTime is how long a process that has stood still takes to catch up with its feed and its viewers.
	WakingTime = time.Second
)

// Calls to other nodes.
const (
	// CallTimeout bounds a call to a near node.
	CallTimeout = time.Second
	// DialTimeout bounds one that must connect first.
	DialTimeout = 2 * CallTimeout
	// PingInterval is the time between calls to a node with which there is no pact.
	PingInterval = time.Second
	// LongestPingInterval applies at most to one that is on no panel. It is a third of the time for which a node keeps an idle connection.
	LongestPingInterval = 20 * time.Second
	// LeastCallGap lets a rush of joins or hand-overs share its calls.
	LeastCallGap = 5 * time.Millisecond
	// ReceiptCallGap does the same for viewers' requests. A crowd that leaves would otherwise fill a narrow path with calls.
	ReceiptCallGap = 25 * time.Millisecond
	// NewsTime is how long after an introduction a node is called as often as in a pact, to learn where it has heard the viewer.
	NewsTime = 2 * time.Second
	// UnneededLimit is how long the connection to a node is kept after its last use.
	UnneededLimit = 2 * SweepInterval
	// TransferLimit is how long a session is offered to a backup that does not answer, unless StockWait applies. Its viewer has asked again by then.
	TransferLimit = 5 * time.Second
	// ReviewInterval is how often an edge reads the list of members.
	ReviewInterval = 500 * time.Millisecond
	// SweepInterval is how often it looks over all its sessions' backups, unless one of those has changed.
	SweepInterval = 5 * time.Second
)

// Pacts and leases.
const (
	// PactInterval is the least time from the opening of a pact that fails to that of the next. After a second failure it counts from that.
	PactInterval = OwnerPatience + time.Second
	// RestDoublings is how often it doubles with further failures.
	RestDoublings = 4
	// RestMemory is how long a failure counts.
	RestMemory = time.Minute
	// PromptCalls in a row must follow a failure, before the next pact.
	PromptCalls = 3
	// RiskMemory is how long pacts have the long term after a sign that their calls may be late.
	RiskMemory = time.Minute
	// RouteMemory is how long a round trip counts at least. Calls that all take longer for twice that time have another route.
	RouteMemory = 15 * time.Second
	// EmptyLimit is how long a pact without sessions is kept open.
	EmptyLimit = 500 * time.Millisecond
	// LeastPactAge is how long a pact lasts before it is ended for a better one.
	LeastPactAge = 2 * time.Second
	// UpkeepInterval is how often a session looks after its leases while it awaits a grant. Its other ticks only compare them.
	UpkeepInterval = lease.RenewInterval
	// RestInterval is how often it does so otherwise.
	RestInterval = time.Second
	// RefreshInterval bounds the age of the state that a backup has of a thin stream.
	RefreshInterval = 30 * time.Second
	// SpreadOver is how long an edge with long terms takes for work that all its sessions need at once, and that can wait.
	SpreadOver = 5 * time.Second
	// LineupDelay is how long a change of a session's lineup may wait to be told to its backups.
	LineupDelay = 10 * time.Second
)

// Giving a session its backups.
const (
	// IntroduceWithin is how long a viewer's answer waits for its backups.
	IntroduceWithin = MaxRoundTrip + 20*time.Millisecond
	// FirstCallWithin adds the three round trips that opening a connection takes.
	FirstCallWithin = IntroduceWithin + 3*MaxRoundTrip
	// ReturnWithin is how long an edge that has left is expected back.
	ReturnWithin = time.Minute
	// PostponedBy outlasts the rush of a failover. The sessions are then spread over as long again.
	PostponedBy = 3 * time.Second
	// HandshakeWithin is how long a pact is kept open for a stock client that has yet to connect. Only in a pact does a backup watch the owner.
	HandshakeWithin = 1500 * time.Millisecond
	// AbortDelay is how long an owner that has lost a pact may take to come back and finish its handshakes.
	// Its viewers then still learn of the failure within 3 s of their offers.
	AbortDelay = time.Second
	// FirstNewsWithin is how long an owner may take to learn that a backup has heard a new viewer.
	FirstNewsWithin = 1500 * time.Millisecond
	// PionCandidateTime is how long Pion may take to add an answer's candidates.
	PionCandidateTime = 50 * time.Millisecond
	// FirstRecallPause is the least time between two recalls of a place. It doubles until the viewer answers there.
	FirstRecallPause = time.Second
	// LongestRecallPause is where the doubling ends.
	LongestRecallPause = 20 * time.Second
)

// The pace at which sessions get their backups again.
const (
	// RepairBurst sessions need not wait. Their packets are no load on any link.
	RepairBurst = 16
	// RepairWithin is how long it takes for each of an edge's sessions to have a turn, however late its calls are. That adds a tenth to a thin stream's packets.
	RepairWithin = 10 * time.Second
	// QueueLimit is how much longer than the round trip a call may take and still be prompt.
	QueueLimit = lease.RenewInterval / 4
	// TurnTime is how long a turn lasts. A session that is recalled enters its pact within the same one.
	TurnTime = 2 * time.Second
)

// Hand-overs.
const (
	// ProposalGap is the least time between the calls that ask an heir for its verdict. It grows with the proposal's age.
	ProposalGap = 20 * time.Millisecond
	// ProposalTime is how long a proposal stands after it was last wanted, and how long a verdict holds.
	ProposalTime = 500 * time.Millisecond
	// PromiseTime is how long an heir keeps a seat after it was last asked. It outlasts the verdict and the transfer's call.
	PromiseTime = 2 * ProposalTime
	// LeastProbeGap is the time between an heir's checks of a viewer. It grows to a quarter of the time for which they have had no answer.
	LeastProbeGap = 100 * time.Millisecond
	// HeirTime is how long after a call of HandOver the session stays out of its other backup's pact.
	HeirTime = 500 * time.Millisecond
	// NextHeirAfter is how long a session's first taker may take to be ready before the next is asked too.
	NextHeirAfter = 400 * time.Millisecond
	// UnheardWait is how long a drain waits for a viewer to answer an heir. Its own link may be down for the moment.
	UnheardWait = 1500 * time.Millisecond
	// FeedbackWait is how long after it has answered an heir a viewer's feedback may take to reach the owner.
	FeedbackWait = 300 * time.Millisecond
	// CatchUpWait is how long a session that is being served waits for its heir's streams.
	CatchUpWait = 8 * time.Second
)

// Takeovers.
const (
	// TakeoverInterval is the least time from the start of one burst of takeovers to that of the next.
	TakeoverInterval = 2 * time.Millisecond
	// RoomRetry is how soon a session that has found no room is tried again.
	RoomRetry = 50 * time.Millisecond
	// TurnWait is how long a session waits for its turn at an edge that has room, before it is passed on. That uses up a backup.
	TurnWait = 150 * time.Millisecond
	// PassOnWithin is how long a backup that has never heard a session's viewer tries to pass the session on. The viewer's check may have been lost.
	PassOnWithin = 300 * time.Millisecond
	// ExpectedWithin is how long after its zone has fallen silent an edge keeps room for a session that it has yet to seat.
	ExpectedWithin = 2 * time.Second
	// RecallAfter is how long a session waits for room before its other edges are asked to stand by again. Its last owner may be alive, and has room.
	RecallAfter = 500 * time.Millisecond
	// MigrationPoll is how often a request that waits for a migration looks again.
	MigrationPoll = 10 * time.Millisecond
)
