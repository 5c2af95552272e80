# SRT frames of 1.5 MB or more are lost

State: fixed

Found by: a model tester of the gateway (gateway-16)

**How it showed.** At most one of ten keyframes of 1.8 MB arrives on a link without loss. RTMP carries them.

**Cause.** All of a frame's packets fall due at once, and gosrt drops those that do not fit its read queue of 1,024. The size has no setting.

**What was tried.** A goroutine that did nothing but move packets to a larger queue. On four shared cores it woke too late: one keyframe of ten came, and in a second run none, with 2,042 packets dropped. Version 0.19.0 of the library has the same queue.

**Fix.** The gateway replaces the queue of each accepted connection with one of 8,192 packets. The field is private, so that takes reflection. A copy of the whole library for one number seemed worse.

**Cost.** 128 kB a connection, and a dependence on the library's insides, which the test guards.

**Test.** `TestAFrameOfTwoMegabytesFitsTheQueue`.
