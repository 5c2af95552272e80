# A session loses its backups for good

State: fixed

Found by: model testers of migration, access, the record of requests, and earlier leads

The finds are access-5, access-6, access-16, history-1, migrate-3, migrate-7, migrate-8, migrate-14, migrate-17 and leads-7 of f187c207.

**How it showed.** Stock viewers were no longer covered after a cut, a lost datagram in Chromium's join, a narrower token, an ICE restart, or a join during a restart. The next drain or death ended them. One session went to an edge that its URL did not name.

**Cause.** Each of those events erased a place or its paths, or dismissed the backups, and nothing brought them back.

**Fix.** Places last for life, and the URL names all. `Service.mend` recalls each that has no standby. See [the design](../sessions-outlive-faults.md).

**A try that failed.** Guessing the viewer's address only if it had checked some backup left 2 of 60 seeds of `outlive-faults` uncovered: the only backup had been deaf during the join. Browsers, Pion and libdatachannel are now always looked for.

**Cost.** A viewer that a backup cannot reach costs one standby and a few dozen checks every 20 to 25 s.

**Test.** The schedules `outlive-faults`, `outlive-a-cut` and `outlive-a-join-in-a-restart` failed 2, 3 and 12 of 12 seeds before. Only the testers' scripts try TCP, renewals and ICE restarts.
