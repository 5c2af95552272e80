# A browser test read the player's state too soon

State: fixed

Found by: `e2e/browser/undecodable.test.js`, in a full run of the tests

**How it showed.** After an edge's death, the test found the state `reconnecting` where it expected `playing`. Seven runs at a time showed that in 4 of 20, and the state then changed within 110 ms.

**Cause.** The test was wrong. It read the state as soon as both lines had a frame, but the state follows counters that are sampled every 100 ms.

**Fix.** The test gives the state 500 ms, and now also requires that both pictures play from the new session. A model reviewer who did not write the change proposed that limit and that condition. The player is unchanged.

**Test.** The new version passed 20 of 20 runs, seven at a time.
