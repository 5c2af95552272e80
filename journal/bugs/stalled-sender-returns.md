# A stalled sender that published again repeated pictures

State: fixed

Found by: a model tester (the fleet under stress)

**How it showed.** A sender's upper layer left 0.15 s after its lower. It stalled for 0.5 s between their keyframes, and its new session opened without the lower layer. That layer's viewers got 3 or 4 pictures again in 11 of 12 stalls.

**Cause.** An edge bounded the overlap of two publications from the viewer's last position. A new timeline starts at the time of arrival, so a stall carried the slow layer's old keyframe past that bound.

**Fix.** The edge records how far each layer was behind as the publication ended. In the next one, that layer's pictures are new only once it has made that up, counted from its own opening (`cache/overlap.go`). The length of the stall plays no part.
That also holds if the sender offers fewer layers than before, or publishes twice in a row. It does not apply to a sender that was connected beside the last one, whose trail covers its layers.

**Cost.** If a layer that was behind returns alone, the other layers' viewers wait for its next keyframe, however long the sender was away. If the layer that was ahead returns alone, they no longer wait for order's sake. That put the audit's viewers on layers above the ones that they had asked for, so a viewer now waits up to 1.7 s for its own layer before it takes a larger one.

**Tests.** `TestASenderThatStallsAndReturnsWithoutTheWatchedLayerRepeatsNothing`, seen to fail without the fix. On real processes nothing repeated with layers 0.15, 0.4 and 1.2 s apart and stalls of 0.5, 1.5 and 3 s.
