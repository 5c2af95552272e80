# A session that migrates just after it connects is missing from the broadcast's total

State: partly fixed

Found by: [the outside check](../outside-check.md), and a model tester (history-12 of f187c207)

**How it showed.** A broadcast's `sessions` was 193, although 206 sessions had played. In history-12, it was 4 of 16. The count of viewers and the session log were right.

**Cause.** A backup takes every session that it inherits as counted. But the first edge counts a session only at its next look, which comes twice a second, and an origin collects that count once a second.
If the edge died before then, nobody counted it.

**Fix.** The first edge numbers a session before any backup learns of it. An edge that inherits a young session reports that number to the origins, as a reading of the first edge's count.
They keep the highest reading, so nothing is counted twice, even if the first edge wakes again.

**An option that was dropped.** The edge could tell the backups once an origin has collected the count. A death between the two would count the session twice.

**Cost.** A session's leases are about 20 bytes longer in its first 35 s.

**The limit that remains.** A session that ends with its edge, before any round, has no edge to report it. `TestKnownIssues/a-lost-session-is-not-counted` shows that. The metric `sessions_total` is each node's own, and does not change.

**Tests.** `totals-count-a-young-session` and `totals-of-a-joining-crowd` in `internal/sim` pass 60 seeds each. The first was an expected failure before.

**Review.** A model reviewer who did not write the change read the changed tests. The former expected failure is the same schedule, and must now pass. `TestTheLargestMessagesFitInACall` has a larger message under the same limit.
