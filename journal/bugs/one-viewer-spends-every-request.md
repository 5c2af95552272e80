# One viewer who keeps asking spends every keyframe request

State: fixed

Found by: a model tester's second reading of changed tests. It came with 4a1d4f54, and was in no release.

**How it showed.** The test of [the ration](../rationed-keyframes.md) had been changed to stand for many viewers. One viewer who asked in every frame was passed on every time, so viewers whose edge had failed found the sender's request spent.

**Cause.** A viewer who asked again just after a keyframe needed no ration at all.

**Fix.** Such a viewer may draw up to two rations early, and later ones come no sooner for that. Every edge counts them from the keyframes that come off the beat, so the bound holds for the whole audience.

**Cost.** At 45% loss, the video stalled for over 3 s in 18 of 600 runs of the sender's model, against 8. The ration is one request in 12 s, where it was about one in 10 s.

**Tests.** `TestRoutineRequestsGetOnlyARationWhereKeyframesAreFrequent` has its first form again. `TestAViewerWhoLosesTheKeyframeThatItWaitedForDrawsTheNextRationEarly`.
