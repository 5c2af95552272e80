# An origin that fails with an open permit stops keyframe requests for 33 s

Ids: N78 of f187c207

State: open

Found by: the design of [permits](../permits.md#an-origin-that-fails-with-an-open-permit)

**How it shows.** An encoder has two connections, makes keyframes only when asked, and does not publish again. Its origin dies between a request and its receipt, and the video freezes for 33 s.

**Cause.** The request may still be in the path, for as long as the encoder keeps that session. Only the dead origin could have heard its receipt.

**Tried.** A lapse of 7.75 s broke P3 in the first seed of `TestNoFaultsBringTwoRequestsTogether`. So the manual requires such an encoder to make periodic keyframes.

**Why no fix is possible.** Suppose that the standby's origin asks some time after the death, and before the lapse. The dead origin's path may hold its request until a second before that, or a second after.
In the second case nothing has reached the encoder, so no node has seen anything that it would not have seen if the request had been lost. The two requests then break P3.
The wait can therefore be no shorter than the longest hold that P3 allows for. Only the sender can end it, by closing the old session, and its goodbye or its `resume=` already does.

**Test.** `TestAStandbyIsSoonAskedAfterAnOriginHasDiedWithAnOpenPermit` in `treesim` is expected to fail.
