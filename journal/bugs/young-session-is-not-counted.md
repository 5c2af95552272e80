# A session that migrates just after it connects is missing from the broadcast's total

State: open

Found by: [the outside check](../outside-check.md)

**How it showed.** A broadcast's `sessions` was 193, although 206 sessions had played. Twelve had migrated from an edge that was killed half a second after their offers, and twelve from one that was drained in their handshakes.
The record does not show which of them were missed. The count of viewers and the session log were right.

**Cause,** from the code. A backup takes every session that it inherits as counted. But the first edge counts a session only at its next look, which comes twice a second, and an origin collects that count once a second.
If the edge dies or hands the session over before then, nobody counts it.

**Option, not built.** The session's history could say whether its first edge has counted it. That mends a drain. For a death, the edge would also have to learn that an origin has collected the count, and tell the backups.

**Test.** `TestKnownIssues/a-young-session-is-not-counted` shows it for a death.
