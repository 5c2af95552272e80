# A session with an idle track does not survive a fourth takeover

Ids: N34 of f187c207

State: open

Found by: the design of [returning sessions](../returning-sessions.md), and a model tester (history-19 of f187c207)

**Cause.** Each takeover from a failed edge skips packet indexes, and a receiver can follow only three such jumps without a packet in between. A track that is muted or has no sender carries no packets.

**Option, not built.** Smaller jumps for idle tracks would need a lease for each SSRC on the send path.

**Test.** `TestKnownIssues/an-idle-line-bears-three-takeovers`.
