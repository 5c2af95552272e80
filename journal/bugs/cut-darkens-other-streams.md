# One cut link darkened the viewers of a stream that still reached every edge

Ids: fleet-2

State: fixed

Found by: a model tester (the fixes to feeds and seats)

**How it showed.** Three machines were 70% full of viewers of a stream from the third. The link between the other two was cut, and each had a stream that nobody watched.
Both became `unfed`, and 17 of 42 viewers found no seat for as long as the cut lasted. b88c99b had no gap.

**Cause.** The fix in edge-lost-one-origin.md held back the whole edge's `fedAt` for any stream that it lacked.

**Fix.** Each stream has a `fedAt` of its own (`tree/served.go`). The edge falls silent only to sessions with a stream that it lacks, and refuses offers for that stream as `unavailable`, so that the door asks another edge.
The whole edge is unfed for a lack only when it gets no other stream. In the same run no viewer then moved or had a gap.

**Dropped on paper.** Counting only the streams that are watched at the edge: one viewer of the cut stream would still have sent away all the others.

**Cost.** An edge that lacks a stream is `ready`, so `SpillwayNodeUnfed` does not tell of the cut. Doors do not know which edge lacks what, and may ask it in vain.
A session of several streams went without all of them while no edge that had them had a seat, until cut-darkens-a-viewers-other-streams.md.

**Tests.** `TestACutMovesOnlyTheViewersOfTheStreamsThatItCuts`, `TestAnEdgeGivesUpOnlyTheViewersOfAStreamThatItLacks`.

**On the way.** `Lacks` at first made a map on every poll. Each new map draws from the simulation's one random sequence, so every schedule ran differently, and `medley/113` failed with
`P4: told "full"`, which is how the open `a-rush-during-a-fault-is-misled` shows. The map is now made only when a stream is lacked, and that seed passes. The cause of that refusal was not traced.
