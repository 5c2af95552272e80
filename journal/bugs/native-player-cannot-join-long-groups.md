# Chromium's own player often cannot join if keyframes are 4 s or more apart

State: open

Found by: a model tester of recordings, HLS and the gateway (reel-5)

**How it shows.** Live HLS fails at once with `DEMUXER_ERROR_COULD_NOT_PARSE` or `COULD_NOT_RENDER`. That was 10 joins of 13 with 250 pictures between keyframes, 2 of 7 with 150, 3 of 13 with 120, and none of 18 with 90 or fewer. f187c207 has it too.

**Cause.** Not traced. An encoder that ignores keyframe requests gives segments without a keyframe, and the player probably starts at one.

**What was tried.** Nothing yet.

**Test.** None. It shows only in a real browser and only at some joins, and without the cause no deterministic test can stand for it.
