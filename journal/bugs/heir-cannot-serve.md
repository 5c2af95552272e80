# A session is given to a backup that cannot serve it

State: fixed

Found by: model testers of migration, crowds and the record of requests

The finds are migrate-1, migrate-12, migrate-13, migrate-15, history-3, history-4 and crowd-10 of f187c207.

**How it showed.** Sessions went to a backup that was dead, full, cut from the viewers or still fetching their streams. Needless hand-overs also added up skips on an idle line.

**Cause.** The owner trusted the backup's last report, and abandoned the session at once. The heir counted a viewer as unreached only after three of its reports.

**Fix.** The heir confirms a proposal first (`backup/proposal.go`). An edge hands on a migrated session whose viewer it has never heard. A line that has sent nothing at an edge skips no indexes there.

**A try that failed.** The heir first kept a seat before the viewer had answered. A model tester of hand-overs found that vanished viewers then held all the seats, and live ones waited 6 s (heir-3). `hand-over-past-vanished-viewers` shows that.

**Cost.** A round trip to the viewer for each hand-over. A backup that dies between its confirmation and the transfer [still loses the session](edge-and-first-backup-fail-together.md).

**Test.** The schedule `outlive-a-failed-heir` failed 11 of 12 seeds before. `outlive-an-unreached-backup` tries a death.

**Review.** A model reviewer who did not write the change found `TestARequestWaitsWhileItsSessionIsBetweenTwoEdges` as strict as before. It now waits for the heir to confirm, and then makes the same checks.
