package signal

import "time"

// CreditLife is how long a credit lasts after its pause. After that a door may send the edge one offer, whose reply brings a new credit.
const CreditLife = time.Second

// Credit is an edge's permission for one front door to send it offers. Every reply carries one, which replaces the last.
// The zero Credit sets no limit, and is that of an origin.
type Credit struct {
	Offers int           // how many may be under way at once
	Pause  time.Duration // before the next call
	Rate   float64       // the door's share of the joins a second
	Scarce bool          // the edge is using all of its joins
	// Shortfall says why an edge whose joins are scarce admits fewer than it has declared, if it does.
	Shortfall Limit
}

// Hold is part of an edge's refusal. It says that there may soon be room, so that the door should keep the offer in its line and try again.
type Hold struct {
	Places int           // how many such offers the door may hold; zero if the refusal is final
	Pause  time.Duration // before the next try
}
