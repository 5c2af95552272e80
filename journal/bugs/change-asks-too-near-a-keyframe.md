# A change of layer asked for a keyframe that it could not use

State: fixed

**How it showed.** In seed 10 of `unsegmented-core-slows`, lowered viewers kept their thick layer for 2.75 s after the core had slowed, and one froze for 1.4 s.

**Cause.** The sender answered a request 267 ms after its periodic keyframe. The origin suspects that two layers' keyframes within 300 ms show one picture, so the first layer's new keyframe gets that much skew.
Viewers who had passed the periodic keyframe could not change at the new one, and the sender could not be asked again for 2.25 s.

**Fix.** A change of layer asks no sooner than 300 ms after the target's last keyframe. A request for another reason, or one that has waited at the gate, can still bring a keyframe that close.

**Test.** `TestAChangeAsksForNoKeyframeThatWouldBeTooNearTheLast` in `internal/edge/cache`.
