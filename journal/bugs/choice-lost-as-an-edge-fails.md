# A choice that was made just before an edge failed was lost

State: fixed

Found by: a review of the migration code

**How it showed.** A viewer unmuted a stream by `PATCH` and got 204. Its edge failed at once. The backup went on with the stream muted.
A layer limit and a renewed token were lost in the same way, and a deleted session was revived.

**Cause.** The edge answered before the backup knew. The state went with the pact's next renewal, so the window was a tick and up to 100 ms.
For an edge that was cut from its backup but not from the door, it lasted as long as that edge answered.

**Fix.** Every request that changes a session goes through `viewer.change`. That asks for a lease with the new state, and answers once the lease is granted or the owner has won the pact.
If the owner loses the pact, the answer is 503. A `DELETE` sends a lease that withdraws the session. Leases are now numbered, since two with no packet between them have the same limit, and a delayed one could replace a newer.

A request that came while a session was between two edges got 404, although the session lived. Both edges now hold it back until the migration has ended.

| Option | Verdict |
|---|---|
| Our clients send their choices again after a migration | Not built: it would not help others' clients, and a revoked viewer would not do it |
| Wait for the next regular renewal | Not built: up to 100 ms for each request, and doors limit the calls under way |
| A call for each request | Not built: a crowd that leaves would about double its packets on a narrow path |
| **A call at once, and then at most every 25 ms** | Chosen. A dead backup holds a request up for under 0.4 s |

**Tests.** `internal/node/confirmed_changes_test.go`, and `TestARequestWaitsWhileItsSessionIsBetweenTwoEdges` in `internal/edge/backup`.
