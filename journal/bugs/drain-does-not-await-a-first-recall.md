# A stock client that joins in a rolling restart loses its session at the next step

State: fixed

Found by: seed 27013 of the outside campaign, on real processes

**How it showed.** Three combined nodes were restarted in turn. A viewer joined the third just as the first was back and the second began to drain. The third's drain ended its session.

**Cause.** The session's only other place was at the draining node, which never heard the viewer. After its restart, that node [would have looked for the viewer](backups-lost-for-good.md).
But a drain waited only for backups with a known path (`Cover.ExpectsBackup`), so it dismissed this one at once.

**Fix.** A drain also waits for a backup that is looking for the viewer, or will be asked to (`lineup.awaitsRecall`).

**Cost.** If that backup does not come back, the drain takes 3 s longer.

**Test.** `join-in-a-rolling-restart` in `sim` failed 10 seeds of 10 without the fix, and passes 60 with it.
