# A backup that restarts during a viewer's join never stands by again

Ids: N31, N92 of f187c207

State: partly fixed

In `scale/breadth` [with 400,000 viewers](../four-hundred-thousand.md), 3 of 65,062 failovers broke P5. Two were stock clients that had been admitted within 0.1 s before one of their backups was killed and restarted.
That backup had not yet heard the viewer, so the owner knew no address at which it could stand by again. When the owner and the other backup later failed together, the viewer got no more video.
A model tester of the record of requests showed it on real processes, as history-16 of f187c207.

**Fix.** The backup [looks for the viewer](backups-lost-for-good.md) at the address that the owner knows. That fails if the viewer's NAT gives each peer another port.

**Test.** The schedule `outlive-a-backups-restart` failed 12 of 12 seeds before. `TestKnownIssues/a-nat-bars-a-late-backup` has such a NAT, and is expected to fail.

The third viewer had both its backups alive, and its edge's tunnel was dropping packets. It was not traced.
