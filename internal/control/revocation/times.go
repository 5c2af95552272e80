package revocation

import "time"

// The package's times all follow from these two.
const (
	// lease is how long a node admits new holders after it has last read enough disks to know of every confirmed change.
	lease = 24 * time.Hour
	// followInterval is how often a node that has caught up asks for changes.
	followInterval = time.Second
)

const (
	// A node renews its lease after a minute of it, and warns if it has failed to for an hour.
	renewalsPerLease, warningsPerLease = 24 * 60, 24
	// A node that has gone without a drain stays on the roll for rollMemory. Nobody can tell whether it is dead or cut off,
	// and after its lease it still has its viewers.
	rollMemory = 7 * lease
	// An entry is kept for forgetAfter beyond its end, so that a clock which steps forward and back loses none.
	forgetAfter = lease
	// shortestTerm is the least length of a revocation. It leaves every node time to end the holder's sessions.
	shortestTerm = 60 * followInterval
	// rollPrecision is that of the roll's dates, so that a steady fleet seldom writes it.
	rollPrecision = lease / 24

	// Nodes ask less often in a large fleet, and more often until they have caught up.
	followPerNode, catchUpInterval = followInterval / 500, followInterval / 10
	// collectTime is how long a node that starts waits for running ones to call, in case its disk is old or empty.
	// It outlasts a followInterval and a call that times out.
	collectTime = 3 * followInterval
	// holdWithin bounds the wait of a request at a node that lacks nothing but the end of the voters' collectTime.
	holdWithin = collectTime + followInterval/2
	// enrolWithin bounds a newcomer's wait for its name to reach a disk that may hang.
	enrolWithin = followInterval / 2
	// complainEvery is how often the log repeats that a node refuses tokens, or will.
	complainEvery = 60 * followInterval
	// replaceAfter is how long a member of a diskSet must be away before another takes its place. It outlasts a restart, and a fleet's stop.
	replaceAfter = 60 * followInterval
)
