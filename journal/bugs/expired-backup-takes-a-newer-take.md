# A restored backup that expires takes a newer take with it

Ids: shelf-13, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** With `--record-for`, an old backup was copied over an ended recording. After the next sender, the export lacked a take that was 30 s old.

**Cause.** Retention removed the backup's playlists, which looked like the operator's removal of the recording.

**Fix and cost.** Retention now [sees the newer segments](restore-over-an-ended-recording.md), and keeps them in the playlists.

**Test.** `TestABackupThatExpiresBetweenTwoSendersTakesNoNewerTakeWithIt`.
