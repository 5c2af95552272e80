# A late copy of a call voids a backup

State: fixed

Found by: a model tester of the record of requests

The finds are history-2 and history-27 of f187c207.

**How it showed.** After a cut of a few seconds, sessions counted as covered, and a drain lost them.

**Cause.** The kernel delivered a recall that the owner had given up, after its successor. The backup replaced its hold, and said so in a reply that nobody read.

**Fix.** Requests are numbered, and name the last reply that was read (`backup/news.go`). That costs two numbers in each call. An owner of 0.7.0 sends neither, and keeps the bug.

**Test.** `TestALateCallIsIgnoredAndLostNewsIsRepeated`.
