# The doubt about one layer held up the viewers of all

Ids: order-3, order-5, order-6
State: fixed
Found by: a model tester (the fixes to order and takeovers)

**How it showed.** A top layer that began 0.9 s after the others kept every viewer on the lowest. After one layer had paused with its clock stopped, or while its reports were seconds wrong, movers on any layer waited up to 8 s.

**Cause.** The fix of layers-out-of-step.md gave every frame the worst skew of any layer, and a mover added the worst slip. Doubt also outlived its grounds: slip stayed after a report had corrected the layer,
and when the lead's clock had stood still, all the others were moved back at half speed.

**Fix.** A frame's skew says only how far its own layer may be too high. A mover skips the skew of the layer that it opens on, and the slip of those others that it can have come from.
A correction forwards takes off the slip that it explains. A lead that has stood still hands the lead over, and is moved forwards. Reports that are over 2 s from arrival count for nothing
if the layers' keyframes began together and still are. A step up may hold a viewer back for 1 s, as a step down may.

**Tries that failed.** Narrowing the skew alone left 14 of 20 movers waiting over 3 s: the paused layer was the lead. Keeping a leap of the lead's timestamps out of the others' skew let a change step back as its report came, in one seed of 250.
A bound on a mover's skip, or believing reports over first keyframes, was not built,
since either repeats pictures of a layer that really is late.

**Cost.** On its way up to a layer that began 0.8 to 1 s late, a viewer is that far behind for up to a group, and then skips it. A layer whose doubt and lateness exceed 1 s is still out of reach; the others are not.
A mover whose cursor lies where a layer stood still waits out that layer's slip.

**Tests.** `TestOneLayersFaultLeavesNoDoubtBetweenTheOthers` and `TestALayerWhoseClockStoodStillIsPutRightAndNoOtherIsMoved` in `origin/timeline`;
`TestAMoverDoesNotWaitOutTheDoubtOfALayerThatItCannotHaveRepeated` and `TestALayerThatMayBeNearlyASecondOutOfStepIsReached` in `edge/cache`.
