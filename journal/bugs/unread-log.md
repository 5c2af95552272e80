# A log that nobody read stopped the node

Ids: operator-9

State: fixed

Found by: a model tester (operator)

**How it showed.** With its pipe full, an origin's media, an edge's revocations and SIGTERM all stopped, while the node said `ready`.

**Cause.** Each line was a blocking write under one lock, also on a shard.

**Fix.** `ops/logqueue` keeps 1 MB of lines for a goroutine that writes them. The rest are dropped, and counted in the log, in `status` and in a metric. At its end a program waits a second for them.

**Cost.** Lines that are still queued are lost in a crash.

**Test.** `TestALogThatNobodyReadsStopsNothing` in `cmd/spillway`, and the test of `ops/logqueue`.
