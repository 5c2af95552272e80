# Sound that stops in its first segment renumbers a growing replay

Ids: close-3, of 7ea1b3e9
State: fixed
Found by: a model tester of fixes

**How it showed.** A sender's sound stopped for 16 s just after its start, while its video went on. hls.js stopped with "media sequence mismatch".

**Cause.** The replay lists silence for a take that has no stored audio. The first segment is stored only when the sound returns, and then replaces those entries.

**Fix.** None was tried. The replay would have to know of open audio segments, as it does of video.

**Test.** `TestAGrowingReplayChangesNoEntryIfTheSoundStopsInItsFirstSegment` is expected to fail.

## Fixed in 0.8.0

The above describes 0.7.1. A stopped track's open segment is stored after 2 s, and a replay lists only what lies before the stored settled position. See [the decision](../recording-takes.md). It is shown by `TestAGrowingReplayChangesNoEntryIfTheSoundStopsInItsFirstSegment`.
