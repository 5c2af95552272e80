# A broadcast's count of viewers strays during a fault

State: open

Found by: a model tester, on real processes

**How it showed.** With nine viewers, the count briefly read 2 as an edge paused, and 13 during a drain in a fleet that was mixed with 1483a7da. The viewers of a killed sender still counted 22 s later, as those of a paused sender do.

**Cause.** Not traced. The collector gives a silent node no viewers, which would explain the first. Nothing was tried.

**Test.** None.
