# SRT frames of 1.5 MB or more are lost

State: open

Found by: a model tester of the gateway (gateway-16)

**How it shows.** At most one of ten keyframes of 1.8 MB arrives on a link without loss. RTMP carries them.

**Cause.** All of a frame's packets fall due at once, and gosrt drops those that do not fit its read queue of 1,024. The size has no setting.

**What was tried.** A goroutine that did nothing but move packets to a larger queue. On four shared cores it woke too late: one keyframe of ten came, and in a second run none, with 2,042 packets dropped. The fix has to be in the library.

**Test.** `TestAFrameOfTwoMegabytesFitsTheQueue`, which is expected to fail.
