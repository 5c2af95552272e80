# A test of VP8 failed by chance on a busy machine

State: fixed

Found by: a model, as [a newcomer](../newcomer-0.8.md)

**How it showed.** `TestRealStreamsDecodeTheSameWithoutTheirUpperLevels` found one disposable frame where it expects none.

**Cause.** With `-deadline realtime` and a positive `-cpu-used`, libvpx chooses its speed by the clock. On a crowded core, eight runs gave eight different clips. The failing clip was not kept, so that frame was not examined; the test's comparison of decoded pictures passed on it.

**Fix.** A negative `-cpu-used` fixes the speed, and eight runs gave one clip. No assertion has changed.

**Test.** The same, whose libvpx cases passed 20 times under load.
