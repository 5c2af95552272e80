# The bound on a sender's path could only fall

Ids: cascade-14, slow-path of f187c207

State: fixed

Found by: a model tester (cascade, and leads)

**How it showed.** A standby repeated about ten pictures if its uplink took 1 s from the start, or had been 0.7 s slower for 18 minutes.

**Cause.** The bound was capped at 400 ms. The timeline also took a lasting delay for a slow clock, and removed it.

**Fix.** The cap is gone, and the bound allows for all the delay being on the uplink. What the timeline has removed still ages a frame, up to a round trip that is timed every 5 s.

**Cost.** A sender that takes no keyframe requests gets no checks, so its slow clock adds up to 2.5 s to a takeover. A slow handshake of such a sender adds up to a third of its length.

**Tests.** `TestOnlyASendersPathAgesItsFrames` and `TestAPathThatHasLongBeenSlowerStillAgesItsFrames`.
