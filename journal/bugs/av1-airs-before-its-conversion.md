# A feed in AV1 airs for 4 s before it is converted, at each start

Ids: frames-5 and frames-6 of 46529776
State: fixed
Found by: a model tester, who judged the clients by real decoders

**How it showed.** With SVT-AV1's default keyframe interval, each restart of the encoder ended every viewer without AV1. ffmpeg, as an HLS player that joined early, showed 0 to 127 pictures in 25 s.

**Cause.** Every connection began by passing, and rare keyframes show only after 3 s. In AV1 the conversion also changes the stream's codec.

**Fix.** A gateway that could convert it holds a feed with only AV1 back, until its second keyframe or until that is overdue. It then sends the feed from its start, in the codec that it will keep.

| Option | Why not |
|---|---|
| Remember each stream's flaw | It helps neither the first start nor another gateway, and outlasts a corrected encoder |
| Convert all AV1 beside itself, as HEVC is | It takes cores for every such feed, and recordings would no longer be in AV1 |
| Send all that was held at once | Built first. The recording lacked the first group, 60 of 360 pictures, since a packager begins at the latest keyframe. That group now goes 0.3 s ahead, and none is lost |

**Cost.** Such a feed goes on air one group later at each start. On a shared machine, the first picture came 2.9 s after the feed began with groups of 2 s, and 3.7 s with rare keyframes. It is no later from then on.

**Limit.** An encoder whose keyframes become rare later in a connection still changes the stream's codec.

**Tests.** `TestAFeedInAV1IsHeldUntilItHasShownItsKeyframes` and `TestIngestNeverAirsAV1ThatItIsGoingToConvert`.
