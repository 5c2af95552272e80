# A browser's own player waited 4 s for a slow stream's index

State: fixed

Found by: a model tester of recordings, HLS and the gateway (reel-2)

**How it shows.** At one picture a second, every request for an index with only AAC took 4 s, and 8.5 s through Varnish. No release had this bug.

**Cause.** [Such an index waits](native-player-is-out-of-step.md) until video and AAC are in one segment, of which AAC has no part yet. Video opens a segment only at its second picture, and by then AAC had parts.

**The fix.** The moment at which the video has just opened that segment is good too. If pictures are over 1.6 s apart, the index does not wait.

**Cost.** With pictures so far apart, nothing keeps Chromium's own player in step.

**Test.** `TestASlowStreamHasAGoodMomentForAACInEverySegment`.
