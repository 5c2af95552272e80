# A cut-off node that the fleet has forgotten is not named

Ids: what remains of state-4 and state-5 of f187c207; claim-4 of 4aca3fe0

State: fixed

Found by: a test, written with the fix of [absent members](absent-members-unknown.md)

**How it shows.** An edge is cut off, and then all other nodes are down at one time. `revoke` afterwards says "in force at every node", while that edge accepts the token. By the code, the same holds for a node that has been cut off for over an hour.
The reverse also holds: a node without `--state-dir` that has met no other since its start accepts every token.

**Cause.** Members are remembered only in memory, and for an hour. A node without a disk or a peer cannot tell a fleet with revocations from one without.

**Fix.** Each voter keeps a `Roll` of the members on disk, and names those that gossip has forgotten in its reply to a change. A drain strikes a node off. A model tester of this fix found drained nodes named after the whole fleet had stopped together, so a voter also writes the roll as it stops. Putting the roll into gossip's `Missed` was rejected: after a restart with fewer nodes, ends of streams and look-ups would have waited for the missing ones.

**Second fix.** A node that has not caught up accepts no token, whether or not it knows of a state directory. One that has admits new holders only [under a lease](../fleet-revocations.md#leases) of a day.
Reading a keeper is what puts a node on that one's roll, and on its disk, so no node accepts a token before a quorum can name it. The roll keeps it for a week.

**Cost.** `revoke` names a node that died without a drain for a week. No node whose voters are missing takes a token after its start, even in a fleet that has never revoked anybody.

**Tests.** The schedules `revocations-forgotten-node`, `revocations-lone-start` and `revocations-lease`, and `TestANodeThatIsCutOffRefusesNewHoldersLongBeforeTheRollForgetsIt`.
