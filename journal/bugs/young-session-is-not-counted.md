# A session that migrates just after it connects is missing from the broadcast's total

State: fixed

Found by: [the outside check](../outside-check.md), and a model tester (history-12 of f187c207)

**How it showed.** A broadcast's `sessions` was 193, although 206 sessions had played. In history-12, it was 4 of 16. The count of viewers and the session log were right.

**Cause.** A backup takes every session that it inherits as counted. But the first edge counts a session only at its next look, which comes twice a second, and an origin collects that count once a second.
If the edge died before then, nobody counted it.

**Fix.** The first edge numbers a session before any backup learns of it. An edge that inherits a young session reports that number to the origins, as a reading of the first edge's count.
They keep the highest reading, so nothing is counted twice, even if the first edge wakes again.

**An option that was dropped.** The edge could tell the backups once an origin has collected the count. A death between the two would count the session twice.

**Cost.** A session's leases are about 20 bytes longer in its first 35 s.

**A session that ends with its edge.** A backup that inherits a session and cannot seat it now reports its number too. A session without backups has nobody to do so.
Its edge therefore sends the collecting origins a reading of its count with the session's first media, by the call with which a drain hands counts over, so origins of 0.7.1 understand it.
The first try failed 1 of 20 seeds: with a viewer 8 ms away, the first frame arrived before the connection to the origin was open. An empty call now opens that when the offer is granted.
`totals-count-a-lost-session`, the former expected failure, passes.

Announcing every session would be one rule instead of two, but would give three origins work for each join of the whole fleet. So it is kept to sessions without backups, and to ten calls in a round.

**What cannot be removed.** A count and a first frame leave an edge by different paths, and the edge can die between them. Only holding the viewer's video until an origin has answered would close that gap, and nothing that plays may wait for an origin's counting.
The gap is the way to the origin, and in a crowd without backups up to a tenth of a round. The metric `sessions_total` is each node's own, and does not change.

**Tests.** `totals-count-a-young-session` and `totals-of-a-joining-crowd` in `internal/sim` pass 60 seeds each. The first was an expected failure before.

**Review.** A model reviewer who did not write the change read the changed tests. The former expected failure is the same schedule, and must now pass. `TestTheLargestMessagesFitInACall` has a larger message under the same limit.
