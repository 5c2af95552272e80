# An overstated path freezes viewers when a crowd comes

Ids: N50

State: partly fixed

Found by: the design of [join credits](../join-credits.md)

**Cause.** An edge admits viewers up to the stated rate, and learns the true one only once the path has overflowed. [A related bug](full-by-a-cautious-estimate.md) has figures.

In the trace, keyframes had measured the path to 5% long before. But the edge believed a rate under half of the stated one only after loss, so it sent up to three times that rate for a second.

**Fix.** It also believes it once a queue stands while it sends 1.5 times the measured rate. The schedule went from 24 failing seeds of 24, with 900 viewers named, to 14 with 256. `stated-viewers-stall` still passes 16 seeds of 16.

**A try that fell short.** Waiting until the queue had grown by 200 ms left 16 seeds of 16 failing.

**Open.** The crowd is still seated up to the stated rate before any feedback on it can come.

**Tests.** `TestAFarOverstatedPathIsLimitedBeforeItsQueueOverflows`. `TestKnownIssues/an-overstated-path-freezes-its-viewers` is expected to fail.
