# Sound that stops in its first segment renumbers a growing replay

Ids: close-3, of 7ea1b3e9
State: open
Found by: a model tester of fixes

**How it showed.** A sender's sound stopped for 16 s just after its start, while its video went on. hls.js stopped with "media sequence mismatch".

**Cause.** The replay lists silence for a take that has no stored audio. The first segment is stored only when the sound returns, and then replaces those entries.

**Fix.** None was tried. The replay would have to know of open audio segments, as it does of video.

**Test.** `TestAGrowingReplayChangesNoEntryIfTheSoundStopsInItsFirstSegment` is expected to fail.
