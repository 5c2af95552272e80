# A broadcast's count of viewers strays during a fault

State: open

Found by: a model tester, on real processes

**How it showed.** With nine viewers, the count briefly read 2 as an edge paused, and 13 during a drain in a fleet that was mixed with 1483a7da. The viewers of a killed sender still counted 22 s later, as those of a paused sender do.

**Cause.** The collector adds up what the nodes say in one round. A node that misses a round has no viewers in it, and a viewer who changes edge during one can be counted at both. That would explain the first two, but those runs were not traced. In the simulation, an edge that paused for 2 to 3 s made `/broadcasts` count 0 to 3 of 10 viewers in all of 6 seeds, with an empty `unreached`. That field told who answered now, while the count came from an earlier round.

**What is fixed.** `/broadcasts` now also names the edges that were silent in the count's own round, and those that lost all their viewers in it, since an edge that has just stood still counts none. Each is named for one more round, without which 9 of 200 seeds counted 8 to 13. So two rounds are flagged after an edge's last viewer has left. The schedule `live-answers` checks it.

**What is left.** The count itself still strays, and is not flagged while an edge hands over only some of its viewers. `/broadcasts/{broadcast}` has no `unreached`. Two fixes were considered and not built. To keep the last count whenever a round is unexplained would make it lag in every surge. To flag every round with a migration would flag a large fleet always.

**Test.** `TestTheCountOfViewersHoldsThroughAFault` in `internal/ops/audience` has both causes, and is expected to fail. The third finding has none.
