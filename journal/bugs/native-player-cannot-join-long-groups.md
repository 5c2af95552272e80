# Chromium's own player often cannot join if keyframes are 4 s or more apart

State: partly fixed

Found by: a model tester of recordings, HLS and the gateway (reel-5)

**How it shows.** Live HLS fails at once with `DEMUXER_ERROR_COULD_NOT_PARSE` or `COULD_NOT_RENDER`. That was 10 joins of 13 with 250 pictures between keyframes, 2 of 7 with 150, 3 of 13 with 120, and none of 18 with 90 or fewer. f187c207 has it too.

**Cause.** An encoder that ignores keyframe requests gives segments without a keyframe. The player evidently begins three whole segments before the end, whether that one has a keyframe or not.

**The fix.** The index for AAC was already held until a good moment. That moment must now also have a keyframe there. All 6 joins then played with 250 pictures between keyframes, and all 6 with 150.

**The cost.** With such an encoder, an index for AAC waits for up to 8 s.

**What is open.** No request is held for longer, so a join can still fail with groups of over 8 s. So can one through a cache, which answers later.

**Tests.** `TestABrowsersOwnPlayerBeginsAtAKeyframe` in `internal/packager/hls`. `TestABrowsersOwnPlayerCanJoinVeryLongGroups` is expected to fail.
