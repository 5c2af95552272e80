# An origin that fails with an open permit stops keyframe requests for 33 s

State: open

Found by: the design of [permits](../permits.md#an-origin-that-fails-with-an-open-permit)

**How it shows.** An encoder has two connections, makes keyframes only when asked, and does not publish again. Its origin dies between a request and its receipt, and the video freezes for 33 s.

**Cause.** The request may still be in the path, for as long as the encoder keeps that session. Only the dead origin could have heard its receipt.

**Tried.** A lapse of 7.75 s broke P3 in the first seed of `TestNoFaultsBringTwoRequestsTogether`. So the manual requires such an encoder to make periodic keyframes.

**Test.** `TestAStandbyIsSoonAskedAfterAnOriginHasDiedWithAnOpenPermit` in `treesim` is expected to fail.
