# A viewer on a nearly dead link counted as frozen only half of the time

State: fixed

Found by: `TestAViewerInTroubleIsCounted`, after changes of timing elsewhere

**Cause.** The edge went on sending, so only the viewer's keyframe requests showed that nothing arrived. Each counted for 1.5 s, and they came less often than that. The test had passed by their phase, and now had 1,499 ms of 3,000.

**Fix.** A viewer whose link loses over 60% of its packets counts as frozen too. The test then has 3,000 ms of 3,000. The loss is taken over about 2,000 packets, so the count lags when such a link recovers.
