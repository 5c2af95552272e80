# A session that migrates just after it connects is missing from the broadcast's total

Ids: N13 of f187c207

State: open

Found by: [the outside check](../outside-check.md), and a model tester (history-12 of f187c207)

**How it showed.** A broadcast's `sessions` was 193, although 206 sessions had played. Twelve had migrated from an edge that was killed half a second after their offers, and twelve from one that was drained in their handshakes.
The record does not show which of them were missed. The count of viewers and the session log were right.

**Cause,** from the code. A backup takes every session that it inherits as counted. But the first edge counts a session only at its next look, which comes twice a second, and an origin collects that count once a second.
If the edge dies or hands the session over before then, nobody counts it.

A drain now waits for a newcomer's first frame, by which the session counts.

**Options for a death, not built.** The edge could tell the backups once an origin has collected the count. A death between the two would then count the session twice. An exact total needs the origins to keep the IDs of young sessions.

**Test.** `TestKnownIssues/a-young-session-is-not-counted` shows it for a death.
