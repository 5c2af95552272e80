# A rolling restart uses up a stock client's backups

State: fixed

A restarted backup had lost its standbys, no backup could be added behind a NAT, and a session never went back to an edge that it had left. So it ended at the first drain that found it without a backup.

A restarted edge now stands by again, and a lower edge serves while the highest is away ([the design](../returning-sessions.md)).
The schedule `migrate-rolling-restart` and `TestStockClientsPlayOnThroughARollingRestart` check that.
