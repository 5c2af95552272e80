# `up` left files behind and ignored the log flags

Ids: operator-28, operator-17

State: fixed

Found by: a model tester (operator)

**How it showed.** A script read the last run's state file. SIGHUP or SIGKILL left a copy of `SPILLWAY_SECRET`. The nodes logged as text whatever was asked.

**Cause.** The state file was removed only at a start, SIGHUP had no handler, and the nodes' flags were fixed.

**Fix.** Closing a fleet removes its files, also on SIGHUP unless that is ignored. On Linux a given secret is in a file with no name, which nodes read through `/proc`. The log flags are passed on.

**Cost.** SIGKILL still leaves the state file, and a random secret that guards nothing.

**Test.** `cmd/spillway/up_test.go`, and `TestAKilledUpLeavesNoCopyOfAGivenSecret`.
