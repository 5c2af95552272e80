# ffmpeg shows a still's pictures again

State: fixed
Found by: a model tester, on real processes

**How it showed.** A sender's video paused for 20 s, 30 pictures into a group. ffmpeg 8 decoded those 30 pictures ten more times from the replay, and complained of timestamps that did not rise. 0.7.1 listed gaps there.

**Cause.** A still is its picture's whole group, in no time. Browsers leave out the pictures that take no time, and ffmpeg does not.

**Fix.** The index gives stills only to a `User-Agent` that is a browser's, or with `stills=1`. Other players get a gap in place of each still whose pictures the entry before it had. A clip that begins in a pause keeps its first still.

| Option | Why not |
|---|---|
| Gaps for all | hls.js stays frozen after them |
| One newly coded keyframe | It needs a decoder and an encoder, and pictures that go on within their group still need the old one |
| The group at its first times, by composition offsets | A browser would replace what it has buffered. It was not tried |

**What is left.** A player other than a browser that resets its decoder at a discontinuity waits for a keyframe after a long break within a group, as with 0.7.1.

**Tests.** `TestAReplayHasStillsOnlyForBrowsersAndForPlayersThatAsk`, and `requireNoRepeat` in `TestAReplayOnlyGrowsAndCanBePlayedWhateverItsTracksDo`.
