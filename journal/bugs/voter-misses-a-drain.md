# `revoke` names a node that was drained while a voter was down

Ids: desk-8 of bee984ae

State: open

Found by: a model tester of the operator's tools

**How it shows.** A voter is down while an edge is drained and retired. For a week afterwards, `revoke` lists that edge among the nodes that it did not reach. The revocation holds everywhere.

**Cause.** A voter strikes a node off [its roll](forgotten-node-not-named.md) only when it sees the drain itself.

**Why it stays.** Gossip could pass drains on. But neither gossip's absences nor the roll say which run of a name they mean, so old word of a drain could strike off a node that has since restarted and been cut off.
`revoke` would then be silent about a node that accepts the token, which is worse. A whole fix needs each run's identity in both. That was not built.

**Test.** `TestKnownIssues/a-voter-misses-a-drain`.
