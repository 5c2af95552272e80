# A session did not migrate if its edge and its first backup failed together

Ids: N32 of f187c207

State: partly fixed

A session was in a pact with one backup at a time. If both edges failed within about 0.4 s, the second backup had neither the keys nor a bound on the indexes, and did nothing.
A stock client had no video, although P5 covers it while any backup survives.

**Fix.** A session is now in a pact with [each of its backups](../second-backup.md). `migrate-two-edges-fail` in `internal/sim` tries two failures up to 150 ms apart.

**What is left.** The first backup can fail just after it has won the succession, and before the second has its first lease. That lasts a few ticks, or as long as the session waits for room.
The second has then lost the succession, and must not send. To close that, the first would have to enrol the session with the second before it claims, which puts a call for each session before every takeover.
The known issue `a-backup-fails-in-its-takeover` in `internal/sim` shows it.
A model tester showed it on real processes, as history-17 of f187c207.

An heir that fails within about 40 ms before a transfer, or a few ticks after it, loses the session in the same way. The old owner cannot take it back on winning their pact:
the flaw `takesATransferBack` in `lease/model_test.go` reuses an index in six steps. The heir would have to be under the other backup's lease before it is given the session, so a hold would be in two pacts at once. That was not built.
