# A few bad links made an edge throw out everyone else

Ids: doors-10

State: fixed

Found by: a model tester (doors)

**How it showed.** Five viewers' links turned slow and lossy, beside 60 plain players. The edge held itself to a tenth of its need and closed all 60 sessions, with its shard 4% busy.

**Cause.** The path was judged by reports, which come by the train, and only from viewers with transport-cc on UDP. Five viewers could send all that a slot had. Their loss was applied to all traffic, and since no cut helped them, cut followed cut.

**Fix.** `overload/vote.go`. Every playing viewer has one vote, whether or not it reports. A limit needs over half to have met a queue, loss or overdue feedback within 6 s, and a cut within 1 s. Plain players vote by the loss in their receiver reports.

**A try that failed.** Requiring the vote to keep a limit, too. A paced path troubles nobody, so true limits lapsed. A limit is now kept if most viewers time their packets.

**Cost.** An edge of mostly plain players learns its path only once that overflows, and not at all if none of them times packets. It needs `--max-mbit`.

**Test.** `TestAMinoritySetsNoLimitThoughItSendsNearlyAllReports`. Without the vote, 79 to 200 of 200 viewers are shed. The find's script passes with plain players, TCP, listeners (300 beside 10) and slides.
