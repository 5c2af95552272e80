# A drain ends stock sessions while their only other edge is cut off

State: fixed

Found by: seed 27019 of the outside campaign, on real processes

**How it shows.** One of two edges heard no node for 7 s, and the other got SIGTERM 0.6 s into that. Every stock viewer got a goodbye, although the first edge was back long before the drain's 25 s were up.

**Cause.** The draining edge won the deaf one's sessions. It seats no session without a promise, and had no third edge to pass them to, so it ended them after 2 s (`standby.TakeOver`).
It ended its own after waiting 3 s for a backup (`backupWait`).

**Fix.** A draining edge seats a stock session that it inherits, if no other backup can take it. It keeps a stock session for up to 20 s while one of its other edges is silent.
An edge that has drained is no longer a member, and one that has crashed refuses connections, so the last edge of a fleet that is being stopped waits no longer than before.

**Test.** The schedule `a-drain-while-the-backup-is-cut-off`, which failed in 40 seeds of 40.
