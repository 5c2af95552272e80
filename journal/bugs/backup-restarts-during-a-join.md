# A backup that restarts during a viewer's join never stands by again

State: open

In `scale/breadth` [with 400,000 viewers](../four-hundred-thousand.md), 3 of 65,062 failovers broke P5. Two were stock clients that had been admitted within 0.1 s before one of their backups was killed and restarted.
That backup had not yet heard the viewer, so the owner knew no address at which it could stand by again. When the owner and the other backup later failed together, the viewer got no more video.
`TestKnownIssues/a-backup-restarts-during-a-join` is expected to fail.

The third viewer had both its backups alive, and its edge's tunnel was dropping packets. It was not traced.
