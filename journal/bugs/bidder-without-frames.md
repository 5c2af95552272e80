# A primary without a whole frame held a good standby back

Ids: cascade-18 of f187c207

State: fixed

Found by: a model tester (cascade)

**How it showed.** No keyframe got through the primary's uplink. Its standby ran 3.2 s late, and froze every 18 s.

**Cause.** A sender that can be asked counted as steady while its packets came, and its bid delayed the one on air.

**Fix.** Only a sender that has delivered whole frames for 6 s holds a working one back. Until its frames are whole, it bids without a delay, so that it is asked for a keyframe. A sender whose claim has lapsed without a keyframe bids last for a vacancy.

**Cost.** A primary that returns with a broken chain gets one more request. One that loses a frame every few seconds stays off the air beside a working standby.

**Tests.** `TestAPrimaryWithoutWholeFramesHoldsNobodyBack`.
