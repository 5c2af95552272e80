# Far arbiters stop a healthy edge, and slow migrations

State: fixed

Found by: a model tester of the record of requests (trace-1, trace-4 and trace-8 of 872eb005)

**How it showed.** In a zone 600 ms from three origins, the death of a backup made a healthy edge end its sessions. At 300 ms, a migration took 1.1 to 1.4 s. At 400 ms, sessions that had migrated also got a line that said `edge-failed`.

**Cause.** A panel took origins and relays in turn, wherever they were. A verdict needs up to four round trips to its majority, and an owner gave its sessions up after a fixed second.

**Fix.** If some origins or relays are far, only near nodes vote. An owner's wait grows by four round trips to its farthest arbiter.

**A try that failed.** Judging distance by the shortest round trip ever passed the simulation, but not the tester's script, whose routes grow longer after the nodes have started. The last five calls count now.

**Cost.** A panel of two near relays decides without the origins, so a backup that fails with both stops the owner. A stranded edge tells its viewers later if an arbiter is far.

**What distance still costs.** The backup skips every frame that the origin may have had before the lease ended, which adds up to one round trip to the gap. Sending those would repeat frames whenever the owner's feed was the faster.
A zone without any relay or origin keeps its far panel, because edges as the only voters would stop a healthy owner when several are stopped together.

A model tester of this fix found panels changing every few seconds at 48 ms, where jitter crosses the limit (near-4 of bcebadf8). A far node now counts as near again only at three quarters of the limit.

**Test.** `TestANodeAtTheLimitOfDistanceIsNotNearAndFarInTurn`, and the schedules `migrate-far-from-the-origins` and `migrate-far-from-all-arbiters`.
