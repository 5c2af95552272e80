# A cut-off node that the fleet has forgotten is not named

Ids: what remains of state-4 and state-5 of f187c207

State: open

Found by: a test, written with the fix of [absent members](absent-members-unknown.md)

**How it shows.** An edge is cut off, and then all other nodes are down at one time. `revoke` afterwards says "in force at every node", while that edge accepts the token. By the code, the same holds for a node that has been cut off for over an hour.
The reverse also holds: a node without `--state-dir` that has met no other since its start accepts every token.

**Cause.** Members are remembered only in memory, and for an hour. A node without a disk or a peer cannot tell a fleet with revocations from one without.

**What to try.** No fix has been tried. The voters could keep the members on disk until each has been drained. Every node that dies for good would then be named for ever, so that needs a way for the operator to strike one off.

**Test.** `TestKnownIssues/a-forgotten-node-is-not-named` in `sim`, which is expected to fail. The node without a disk has none.
