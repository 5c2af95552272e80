# A packager's own downtime leaves no trace in its recording

Ids: W3 and W40, of 1483a7da
State: fixed
Found by: a model tester, on real processes

**How it showed.** A packager was killed and away for 15 s. A stream of 62 s exported as "Wrote 48s", and every counter of losses was zero. Separately, `--record s3://...` recorded to a local folder named `s3:`.

**Cause.** The packager ignored every loss from before its start, since it could not know whether it should have been running. Nothing compared a new segment with the stored ones. A URL was taken for a path.

**Fix.** The recorder stores a hole wherever a segment does not continue the stored ones, and where the tree says that the stream got further. It notes in its lock file that it is running, so the next one knows from when streams are owed. A URL is refused. See [the decision](../recording-takes.md).

**Tests.** `TestAPackagersOwnDowntimeIsAHoleOnlyIfItsStreamHadFramesMeanwhile`, `TestARecorderThatStartsAgainStoresAndCountsWhatItMissed` and `TestANodeRefusesToRecordToAURL`.
