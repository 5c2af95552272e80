# Most flaws of a large run had no kind

State: fixed

Found by: a model's tracing of `scale/breadth` on 46529776

**How it showed.** 34,742 of a run's 37,178 flaws were only counted, and were booked under the promise of their viewer's third flaw. A repeated frame or a reused index could have hidden among them. In the same run the lab ran out of files in 375,529 searches, and nothing in its report showed that 24 edges had all second backups.

**Cause.** A record kept a viewer's first three flaws, whatever their kind. A viewer kept an idle connection to every door that it had tried.

**Fix.** A record keeps three flaws of each kind and place, and counts the rest with them. The report lists the sums, and says of older records how many have no kind. It also gives `backed_up_max` and `backup_imbalance`. Idle connections take at most a quarter of a process's files, which makes later offers dearer for the fleet, and never cheaper.

**Tests.** `TestEveryFlawIsCountedByItsKind` and `TestTheBusiestBackupIsReported` in `lab/check`, and `TestIdleConnectionsLeaveFilesForSessions`.
