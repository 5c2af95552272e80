# A paused origin delivered frames a second time

Ids: media-7

State: fixed

Found by: a model tester (media)

**How it showed.** After a pause of 1.1 s, a viewer of a thin layer got frames 30 and 31 twice.

**Cause.** The assembler was reset, took the next packet for a stream's start, and asked for the 16 numbers before it.

**Fix.** `Assembler.Discard` keeps its place. Only a track's very first packet has earlier numbers asked for, so a source that comes back is covered too.

**Cost.** A new SSRC whose first packets are lost waits for its next keyframe.

**Test.** `TestAPausedOriginDeliversNothingTwice` in `internal/origin`.
