# A broadcast's count of viewers strays during a fault

State: open

Found by: a model tester, on real processes

**How it showed.** With nine viewers, the count briefly read 2 as an edge paused, and 13 during a drain in a fleet that was mixed with 1483a7da. The viewers of a killed sender still counted 22 s later, as those of a paused sender do.

**Cause.** The collector adds up what the nodes say in one round. A node that misses a round has no viewers in it, and a viewer who changes edge during one can be counted at both. That would explain the first two, but those runs were not traced. Nothing was tried.

**Test.** `TestTheCountOfViewersHoldsThroughAFault` in `internal/ops/audience` has both causes, and is expected to fail. The third finding has none.
