package overload

import "time"

// The times by which a bottleneck is found and followed come from these budgets, from Interval and from group.
const (
	// fullQueue is the wait that an edge may cause at a bottleneck. Any more, and the queue belongs inside the edge.
	fullQueue = 10 * time.Millisecond
	// fullLoss is the share of packets that it may lose there, beyond what the viewers' own links lose.
	fullLoss = 0.03
	// A limit lapses once nothing has run into it for so long.
	lapse = 10 * group

	// A rate is measured over shortestSpan at least. One that lowers anybody takes firmSpan, and none takes over longestSpan.
	shortestSpan, firmSpan, longestSpan = 3 * fullQueue, 3 * Interval / 2, 6 * Interval
	// lingering is how long media waits for the pace before that is back at a limit which has been found once.
	lingering = group / 4
	// Viewers' troubles are compared in bins of this length.
	binSpan = group / 16
)

const (
	// Fewer viewers or trains than leastWitnesses say nothing of a link that they share.
	leastWitnesses = 8
	// Rates within a factor of alike are the same measurement, and within near they are of the same path.
	alike, near = 1.1, 1.25
)
