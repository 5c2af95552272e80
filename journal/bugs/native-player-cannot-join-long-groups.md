# Chromium's own player often cannot join if keyframes are 4 s or more apart

State: partly fixed

Found by: a model tester of recordings, HLS and the gateway (reel-5), and one of recent fixes (near-2 of bcebadf8)

**How it shows.** Live HLS fails at once with `DEMUXER_ERROR_COULD_NOT_PARSE` or `COULD_NOT_RENDER`. That was 10 joins of 13 with 250 pictures between keyframes, 2 of 7 with 150, 3 of 13 with 120, and none of 18 with 90 or fewer. f187c207 has it too.

**Cause.** An encoder that ignores keyframe requests gives segments without a keyframe. The player evidently begins three whole segments before the end, whether that one has a keyframe or not.

**The fix.** The index for AAC was already held until a good moment. That moment must now also have a keyframe there. All 6 joins then played with 250 pictures between keyframes, and all 6 with 150.

**What was tried.** At first every such index waited, and some gave up after 8 s at a bad moment. It now waits beyond the next segment only for a keyframe that has come, and that will be in place in time.

**The cost.** With keyframes over 2 s apart, an index for AAC waits for up to 8 s, where it took about 2 s at most. Through the shipped cache rules, which ask again after 1.5 s, that is 9.5 s.
The wait can exceed the keyframe interval: it reached 7.5 s with keyframes 5 s apart. Every client that gets AAC alone pays it, not only Chromium.

**What is open.** No request is held for longer, so a join can still fail with groups of over 8 s. So can one through a cache, which answers later.
With shorter groups, the next keyframe can end a segment after a picture or two, before its AAC has begun. The awaited moment is then lost, and the index may have waited in vain.

**Tests.** `TestABrowsersOwnPlayerBeginsAtAKeyframe` and `TestAnIndexDoesNotWaitForAKeyframeThatComesTooLate` in `internal/packager/hls`. `TestABrowsersOwnPlayerCanJoinVeryLongGroups` and `TestABrowsersOwnPlayerCanJoinAfterAVeryShortSegment` are expected to fail.
