package signal

// Health is the part of an edge's Load by which edges compare themselves with each other. It is zero from an edge of release 0.7.1.
type Health struct {
	Standing Standing
	Watching int // viewers whose video the edge can judge
	Troubled int // those of them whose video has lately been late or lost

	Size     int  // its seats, whatever its strain
	Welcomes int  // how many viewers who are playing elsewhere it would take in the next few seconds
	Settled  bool // it has been in service for a while, so viewers may be moved to it without need
	CutOff   bool `codec:",omitempty"` // it has its feed, but its calls to most other edges go unanswered
}

// Standing says how an edge's viewers fare against those of its peers. Nodes send each other these numbers.
type Standing uint8

// The standings, in the order in which an edge passes through them.
const (
	Well       Standing = iota
	Suspect             // they fare clearly worse, and the edge awaits its turn to be left
	Degraded            // it is being left: doors avoid it, and it hands its sessions over
	Recovering          // it takes a few viewers again, but only those who can move by themselves
	OnTrial             // it takes a growing number of any viewers
)

func (s Standing) String() string {
	if names := [...]string{"well", "suspect", "degraded", "recovering", "on-trial"}; int(s) < len(names) {
		return names[s]
	}
	return "unknown"
}
