# A stream with no video line falls silent after a migration

State: fixed

Found by: a review of the migration code

**How it showed.** A viewer whose offer had only an audio line got no more audio after a drain or a failure had moved its session to a backup edge. The session stayed open.

**Cause.** A migrated cursor yields no audio until it has been put on the backup's timeline. That happened only when the edge looked for a video frame or chose a layer, and it does neither for such a stream.
Every simulated viewer offers a video line, so the simulation could not see it.

**Fix.** The edge calls `Cursor.Resume` for such a stream before it gathers audio. Having the audio cursor place itself would be simpler, but was not tried, because it could shift the timing of every other viewer's move.

**Test.** `TestAnAudioOnlyViewerKeepsItsAudioThroughAMigration` in `internal/node`.
