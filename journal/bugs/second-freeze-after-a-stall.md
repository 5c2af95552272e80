# A browser froze a second time after an encoder's stall

State: fixed

Found by: `e2e/browser/stalled-encoder.test.js`, which failed now and then

**How it showed.** ffmpeg was stopped for 4 s. Chromium's picture came back, and then stood still again for up to 1.4 s. With three runs at a time on three cores, that lasted over a second in 7 runs of 21.

**Cause.** The origin holds the first 1.5 s after a stall, and passes them on together ([stale-frames-taken-for-live.md](stale-frames-taken-for-live.md)). The edge sent them at three times real time, with their old timestamps,
and Chromium took their age for network delay. If a keyframe came during that catching up, the edge leapt to it. Chromium then took the keyframe for early, and waited.
In the three failures that were traced at the origin, the keyframe came 65 to 275 ms after the held frames.

One of the seven had a second cause. ffmpeg had been stopped between two packets of a frame. That frame had begun to arrive on time, so it showed no silence and was not held. The picture moved once, and froze until the rest were released.

**Fix.** A frame that is over 0.7 s late, and follows a gap of over 2 s in its track's positions, opens the picture anew (`edge/cache/pause.go`). It waits 100 ms for the frames behind it, and all are stamped as if live, as a joiner's cached group is.
A leap is then no leap in the timestamps. At the origin, a frame that a silence has cut in two waits up to 250 ms for the next, and is held with it.

The test then passed 30 runs of 30, of which 18 had a keyframe within 400 ms of the held frames. The second-longest freeze was 317 ms once, and at most 117 ms otherwise.

**Wrong guess.** We first suspected a leap of the timeline in mid-flow (N41). The traces showed that leap in the silence, where it belongs. N41 stays open.

**A try that failed.** Holding every picture that was over 2 s in the assembler broke `TestAnOutageIsNotTakenForTheEndOfAPictureThatMayHaveMoreSlices`, and would have delayed slides whose end only the next one shows.
So a cut picture without a marker, or with slices that cannot be read, still goes ahead of the rest.

**Cost.** The one freeze is about 0.15 s longer: 5.40 to 5.53 s, where it was 5.27 to 5.35 s. For about half a second after it, the video's timestamps are later than its pictures, as they are after a join.

**Tests.** `TestFramesThatWereHeldAfterAPauseAreStampedAsIfLive` in `edge/cache` puts the keyframe at every place. It and `TestAFrameThatAStallCutInTwoWaitsWithThoseAfterIt` in `origin/timeline` were seen to fail.
`TestAFreshFrameAfterAPauseDoesNotWait` shows that a still screen pays nothing.
