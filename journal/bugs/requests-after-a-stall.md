# Two keyframe requests reached the sender together

Ids: media-2, K5, order-8

State: fixed

Found by: a model tester (media, the fixes to order and takeovers); K5 in keyframe-gate.md

**How it showed.** After the sender's path had held packets for 4 s, two requests arrived 20 to 250 ms apart. With a queue on the way down alone, before a sender that ignores them, 1.6 s apart.

**Cause.** The gate took a request to be on its way for 2 s at most, and the timeline hid a longer stall from it. A request without an answer was taken to have arrived.

**Fix.** A connectivity check with a new id follows each request, and is repeated until it is answered. A queue keeps its order, so the answer is a receipt: the request has arrived or is lost. The next leaves 2.05 s after it.

A sender that answers no checks is judged by its media. A silence holds the last request up until it ends, and a late keyframe counts however late it is. A request without one counts as on its way for 2 s,
and each further one for twice as long, up to the 30 s after which the session would have ended. A sender that has ever answered stays at 2 s.

A layer that has lost packets since a request is no longer said to have ignored it. That had raised a false `ignores-requests`.

**Tries that failed.** Counting only whole keyframes as answers: over a lossy uplink without repairs, two of ten requests were not made. A keyframe's first packet now counts. Taking the first keyframe
for the answer: in one seed of 5,000 a periodic one came while the request was held. The last within a second now counts. Ignoring a silence once a keyframe had come: a scene cut that was on its way up as the request left passed for the answer,
and after a stall two requests came 0.1 s apart. A silence that begins within a second of the request now always counts, so the next request waits until 2 s after it.

**Cost.** A check and its answer for each request. If the sender answers no checks, it gets one a second, and a request that is lost is repeated after 4.05 s, where it was 2.25.

## Why no fix seemed possible

What remains is a sender that takes requests and answers no checks, against RFC 8445 (7.3). A request to it that was lost and one that the way down still holds give the origin the same packets.
The first needs another request, or a sender that makes keyframes only when asked stays dark; the second forbids one for up to 30 s.

**Tests.** `TestRequestsDoNotBunchUpWhenOnlyTheWayDownStallsForLong`, `TestALostRequestIsRepeatedInTheNextWindow`, `TestRequestsDoNotBunchUpAfterAStall`, `TestAKeyframeJustBeforeAStallDoesNotClearTheWay` and `TestRequestsDoNotBunchUpWhenAQueueDrains` in `keyframe`;
`TestNoRequestFollowsOneThatMayStillBeOnItsWay` and `TestASenderWhoseAnswersAreLostIsNotSaidToIgnoreRequests` in `origin`; and the schedule `sender-path-stalls`. `TestRequestsToASenderThatAnswersNoChecksDoNotBunchUp` was expected to fail.

## With permits

[Permits](../permits.md) replace the estimates. A request without a receipt counts as on its way for 30 s, and the manual requires a sender to answer checks.
`TestALoneSenderNeedsNoMajorityAndWaitsForEachReceipt` and `TestASenderThatAnswersNoChecksIsAskedOnceInEachLapse` in `origin/permit` replace the tests in `keyframe`.
