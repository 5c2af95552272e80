// Package outlier finds an edge that is alive but serves its viewers clearly worse than its peers do.
//
// There is one rule for every cause. A Meter adds up the time for which a viewer's video was late or lost. A Judge compares the
// share of such viewers with that at the other edges of the zone, so a fault that all share singles none out. See journal/unwell-edges.md.
package outlier

import "time"

// The budgets from which the package's other times follow.
const (
	// Stall is the shortest wait for video that a viewer sees as a freeze.
	Stall = 400 * time.Millisecond
	// loadsTakeUpTo is how long one edge's load takes to reach another of its zone, in a small fleet.
	loadsTakeUpTo = 200 * time.Millisecond
	// firstHold is how long an edge is left alone after its first verdict.
	firstHold = 8 * time.Second
	// LeaveWithin is the time over which a degraded edge spreads its hand-overs, however many there are.
	LeaveWithin = 2 * time.Second
)

// A viewer's shortfall.
const (
	// mostAtOnce is what a single stall counts for, however long. So one hiccup makes nobody suffer.
	mostAtOnce = Stall * 5 / 4
	// A viewer suffers from sufferingFrom. An edge compares those with its peers' viewers who are merely troubled,
	// so that a fault which all share has long shown at the peers when it first counts here.
	troubledFrom, sufferingFrom, mostShortfall = Stall / 2, 2 * Stall, 3 * Stall
	// One part in forgiven of the time may be bad, and so a shortfall fades.
	forgiven = 32
	// A viewer suffers only for so long after its last bad moment.
	suffersFor = 4 * Stall
	// Repairs hide a loss of under hiddenLoss. At ruinousLoss the time counts in full, and at brokenLoss frames stay incomplete.
	hiddenLoss, ruinousLoss, brokenLoss = 0.04, 0.1, 0.25
	// lossSpan is the time over which loss is averaged.
	lossSpan = 2 * Stall
)

// The verdict.
const (
	// An edge is worse than its peers if worseRatio times their share of its viewers fare badly,
	// and a random deal of those viewers would come out so with less than byChance.
	worseRatio, byChance = 1.5, 1e-4
	// Where no peer has any such viewer, byChanceAmongFew will do. A rehearsal with eight viewers could never reach the other.
	byChanceAmongFew = 0.03
	// leastViewers must suffer at the edge, and as many must be watching at its peers.
	leastViewers = 3
	// From crowdedFrom of its processor, the size of an edge's audience may be all that is wrong with it.
	crowdedFrom = 0.75
	// One edge in leftOneIn may be left at a time.
	leftOneIn = 5
	// Half of an edge's peers must have reported since its trouble began, or enoughWitnesses of them.
	enoughWitnesses = 2 * leftOneIn
	// With those on trial, leastEmptied may be even in a small zone, so that a second fault need not wait for the end of a trial.
	leastEmptied = 2
	// claimTime is how long an edge is suspect first. Of two that become so together, each has then heard of the other.
	claimTime = 2 * loadsTakeUpTo
	// rivalsLoadAge is how old the load of another ailing edge may be, if it is to show that that one has made no claim.
	rivalsLoadAge = 3 * loadsTakeUpTo / 2
	// onsetSpread is how much later than at one edge a fault that all share may show at another.
	onsetSpread = 300 * time.Millisecond
	// busyFor is how long the viewers of a busy edge may suffer before that counts against it.
	busyFor = 10 * time.Second
	// aftermath is how long viewers may suffer from one stall: they may miss a group of frames, and count for a while after that.
	aftermath = 5*Stall + suffersFor
	// The hold doubles with each verdict that follows the last within longestHold of the edge being well again.
	longestHold = 16 * firstHold
	// A trial begins with firstAllowance viewers. That doubles each time that they have fared well for trialStep.
	firstAllowance, trialStep = 2, 5 * Stall
	// recoveringFor is the first part of a trial, and longestTrial ends one for which too few viewers come.
	recoveringFor, longestTrial = 2 * trialStep, longestHold / 2
)
