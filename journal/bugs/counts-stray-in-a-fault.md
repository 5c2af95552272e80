# A broadcast's count of viewers strays during a fault

Ids: K12

State: partly fixed

Found by: a model tester, on real processes

**How it showed.** With nine viewers, the count briefly read 2 as an edge paused, and 13 during a drain in a fleet that was mixed with 1483a7da. The viewers of a killed sender still counted 22 s later, as those of a paused sender do.

**Cause.** The collector adds up what the nodes say in one round. A node that misses a round has no viewers in it, and a viewer who changes edge during one can be counted at both. That would explain the first two, but those runs were not traced. In the simulation, an edge that paused for 2 to 3 s made `/broadcasts` count 0 to 3 of 10 viewers in all of 6 seeds, with an empty `unreached`. That field told who answered now, while the count came from an earlier round.

**What is fixed.** `/broadcasts` now also names the edges that were silent in the count's own round, and those that lost all their viewers in it, since an edge that has just stood still counts none. Each is named for one more round, without which 9 of 200 seeds counted 8 to 13. So two rounds are flagged after an edge's last viewer has left. The schedule `live-answers` checks it.

The count itself now holds too. Each round has bounds: it may lack the viewers that edges say are passing to another, and for 5 s those of a silent node, and it can have grown only by the newcomers' sessions.
The collector gives the count within them that is nearest to its last. So a surge shows at once, which keeping the last count would not have done. I first took every new session for growth, and a failover then counted 11 of 9, since our clients open one beside the session that has migrated.
To doubt a rise for one round was too short as well. In an occasional run a drain left a viewer with two sessions at one edge for two rounds, so a rise during moves is doubted for 5 s.

**Cost.** A dead edge's viewers count for 5 s even if they never return, and a rise without newcomers shows a round late, or 5 s. An edge of 0.8.0 says nothing of passing viewers, so its drain can still lower the count for a round.

**What is left.** A killed sender's viewers count until its session times out, since an edge cannot tell it from one that has paused. No fix was tried.

**Tests.** `TestTheCountOfViewersHoldsThroughAFault` and `TestTheCountFollowsARealChange` in `internal/ops/audience`, and `TestTheCountOfViewersHoldsWhileTheyChangeEdges` in `internal/node`. `TestTheViewersOfAKilledSenderSoonStopCounting` there is expected to fail.
