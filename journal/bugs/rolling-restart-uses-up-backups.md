# A rolling restart uses up a stock client's backups

State: open

Open, and only with `--migrate`; without it, the first drain ends the session. A restarted backup has lost its standbys, no backup can be added behind a NAT, and [a session cannot return](../migration.md) to an edge that it has left.
So the session ends at the first drain that finds it without a backup. The known issue `a-rolling-restart-uses-up-backups` in `internal/sim` shows it.

The remedy, not begun, is for the new process to take its predecessor's sessions and standbys at the same address. That needs no change of ICE.
