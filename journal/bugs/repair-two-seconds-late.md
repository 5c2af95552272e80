# A frame that had been given up was repaired 2 s late

State: fixed

**How it showed.** Seed 3 of `mobile-links` showed one viewer a frame just over 2 s late, right after a change of layer.

**Cause.** The trace has two repairs of one packet of the frame behind the keyframe: one 0.94 s late, and the next 1.93 s late. The edge allowed that, because a repair that ends a stall could be 2.05 s late on a link with room. Jitter did the rest.

Traces of the edge's rig showed a second way to such a repair. The edge remembered only the last frame that it had given up, so giving up another made the first repairable again.

**Fix.** The limit is 1.75 s, and also holds on an edge that is recovering, which had none. A frame that is given up takes all older delta frames with it.

**Tests.** `TestNoRepairOfADeltaFrameComesNearTwoSecondsLate` and `TestAFrameStaysGivenUpWhenALaterOneIsToo` in `internal/edge`.
