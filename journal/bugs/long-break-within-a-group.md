# A long break within a group of pictures

Ids: shelf-3 and part of shelf-4, of 7c3d1276; mend-2, of 69635c70; close-1, of 7ea1b3e9
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** A sender stood still for 15 s and went on without a keyframe. `export --from` a time in the break began with 48 pictures that could not be decoded, and the replay lacked those.
Without audio, such a break of 25 s kept its time in the replay and the export.

**Cause.** The sound begins a new take after the break, and the pictures in it depend on the take before.

**Fix.** An export takes a take's first pictures only if it has their references. `--from` goes back across the break to their keyframe. That costs nothing.

**A try that failed.** With two layers, the first fix dropped the pictures until the next keyframe, as a model tester of fixes found. The lower layer stood in at the take's start, and its references were not in the export.
The best layer now keeps its place there (`TestAnExportStaysWithItsLayerAcrossALongBreakWithinAGroup`).
That second fix lost up to 6 s where the layers stopped or returned at different times, as the next tester found. Now each layer first loses the pictures that cannot be decoded,
and only then are the layers merged (`TestAnExportHasEveryDecodablePictureHoweverLayersCrossALongBreak`).
If another layer returns first than the one that the export had last, the export waits for its keyframe.

**What is left.** A player resets its decoder between takes, so a replay shows a still until the next keyframe. Without audio the pictures stay in the old take, which keeps the break's time.
Beginning a new take there would lose every picture of slides that come over 10 s apart. Both need takes that can be joined without a discontinuity, which we did not try.

**Tests.** `TestAnExportFromAfterALongBreakBeginsAtTheKeyframeBeforeIt`. `TestAReplayHasThePicturesBetweenALongBreakAndTheNextKeyframe` and `TestALongBreakWithinAGroupTakesNoTimeWithoutAudio` are expected to fail.

## Fixed in 0.8.0

The above describes 0.7.1. A break of over 10 s always begins a new span. If its first picture is no keyframe, a still of the group before the break goes in front of it, which fills the player's decoder again. See [the decision](../recording-takes.md). It is shown by `TestAReplayHasThePicturesBetweenALongBreakAndTheNextKeyframe` and `TestALongBreakWithinAGroupTakesNoTimeWithoutAudio`.
