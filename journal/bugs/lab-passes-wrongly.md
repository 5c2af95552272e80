# The lab passed runs that had not done or measured what was asked

Ids: operator-14, operator-15, operator-16, operator-21, operator-24, access-9

State: fixed

Found by: a model tester (the operator's tools)

| It passed a run in which | Cause | Fix |
|---|---|---|
| A drained node crashed | A drain counted as an order to end, and no exit status was read | A node has a fate. Only a kill excuses any end, and SIGTERM a clean one |
| A rolling restart stuck at its first node | Every error was dropped once the time was over | One that is unfinished gives no verdict. A terminated node has 30 s to end |
| A cut was never done | An audience by itself resolved "the busiest edge" to nobody, and `check` took the cut from the schedule | Both refuse such a scenario |
| The record had a flipped bit | Reading stopped before gzip's checksum | It reads to the end |
| A stated threshold was not measured | It was told from a default by its value | A limit knows whether it is a default |

A run without a verdict also left the last one's report in place, and `bench` did not look at crashes.

**Cost.** A scenario whose rolling restart does not fit its duration now exits with 2.

**Tests.** `lab/run/faults_test.go`, `TestNoFlippedBitPassesForAnotherRecord`, `TestAStatedThresholdMustBeMeasuredEvenIfItEqualsTheDefault`, `TestACrashSpoilsATrial` and `TestARunWithoutAVerdictLeavesNoEarlierReport`.

**A second look.** A later test from outside hung a node before its `terminate`, and the run passed. Every `terminate` now waits for the exit, and the run has no verdict if that takes 30 s, or if a start that was due never came. With no `for`, a run that ends within those 30 s cannot tell. `TestATerminatedNodeThatIsNotStartedAgainGivesNoVerdict` in `lab/run`.
