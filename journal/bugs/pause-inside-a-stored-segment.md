# A pause inside a stored segment loses the pictures after it

Ids: shelf-2, shelf-6 and part of shelf-3, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** A packager restarted during a sender's break, and the export lacked 59 pictures from after it, or had pictures without their references.
A layer paused for 1.4 s within one segment, and the export froze although another layer had the pictures. After a long break, a replay lacked a whole group whose keyframe was the second picture of its segment.

**Cause.** Replays and exports read only a segment's entry. That shows a pause only at its end, and a keyframe only at its start.
A restarted packager also made such segments itself: it moved the first frame after the break back to where the playlist ended.

**Fix.** The cutter notes where a keyframe ends a pause inside a segment, and the recording stores that segment as two files. Live HLS is unchanged.
After a restart, a keyframe keeps its own time. Any other first picture is still moved back, since it must follow its reference, and gets a file to itself.

**Tries that failed.** The first version stored the keyframe in both files, because stored times are rounded to 0.1 ms. The first tests had only round times, and missed that.
A seeded test found it, and then a second such case in 1 of 600 seeds. 4,000 seeds pass now.

**Cost.** One more file for each such pause.

**What is left.** A pause that ends without a keyframe, inside one segment, is still not filled from another layer. `TestAnExportFillsALayersPauseThatEndsWithoutAKeyframe` is expected to fail.

**Tests.** `TestAPackagerThatRestartsInASendersBreakLosesNoFrame`, `TestAPackagerThatRestartsNearAPauseStoresEachFrameOnce`, `TestAnExportFillsALayersPauseWithinOneSegment` and `TestAReplayGoesOnAtTheFirstKeyframeAfterALongBreak`.

**Review.** A model reviewer who did not write the change checked `expireBySeconds` and `recordInTime`, neither of which f187c207 had. They still date each file by the end of its segment, now also for both halves of a divided one, and their steps and verdicts are the same.

## Fixed in 0.8.0

The above describes 0.7.1. The recorder divides a segment at every pause, whatever ends it. See [the decision](../recording-takes.md). It is shown by `TestAnExportFillsALayersPauseThatEndsWithoutAKeyframe`.
