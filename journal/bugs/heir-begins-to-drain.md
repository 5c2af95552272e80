# An edge that began to drain lost a session that was on its way to it

State: fixed
Found by: a test, seed 110 of `migrate-rolling-restart` at 0e2ffa88

**How it showed.** A stock viewer lost its video for good in a rolling restart of two edges.

**Cause.** The heir had promised a seat, and began to drain before the transfer came. It refused the session as `draining`. A transfer cannot be taken back, and there was no third edge.
Seating the session would not have been enough, because `Edge.Drain` returns at once if the edge is empty.

**Fix.** A promise outlasts the start of a drain. `backup.Service.Drain` stops new promises, under the lock that they are made under. The edge seats the sessions that have one, and hands them over like its others.
Its drain ends only when no promise is left.

**Cost.** A drain can wait 1 s for a promised session that does not come.

**Test.** `migrate-to-an-heir-that-drains` in `internal/sim` failed 20 of 20 seeds without the fix, and passes 40 with it.
