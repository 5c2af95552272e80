# One keyframe gate

**Problem.** A sender may get one request per layer in 2 s, measured where it arrives, whatever the audience does and
also across a change of origin. Of eight other servers measured in a storm, only the two that ask on a timer of their own kept that.

| Option | Why not |
|---|---|
| A window per layer | A browser refreshes all layers on any request, so three staggered windows give each a keyframe every 0.7 s |
| A way round the gate for the origin's own losses | A lossy uplink would break the promise with no viewer at all |
| Ask on a timer | Costs keyframes that nobody wants, and a moved viewer still waits for the timer |
| Origins tell each other when they last asked | The case that matters is the origin that has died or been cut off |

None of these was built.

**Chosen.** One window of 2.25 s for all layers, with these rules:

- It is counted from a clock read after the write, and the decision uses a fresh reading too, so a pause of the process
  cannot bring two requests together.
- A publication begins with a closed window, which is what keeps the promise across origins without any talk between them.
  So does waking from a pause. A sender that has been silent for 500 ms is not asked, since it may have moved.
- A layer that has stopped is not asked for. Its flag would never clear, and every request would cost keyframes on the others.
- A request is held back only if a periodic keyframe is due within 400 ms. Keyframes that answer requests do not count as periodic:
  in a storm they come every 2.25 s, and would otherwise be waited for instead of asked for.

The origin asks once on its own account when a sender that offers PLI has gone 3 s without a keyframe. A browser and a deaf
encoder look alike until asked, and the operator should hear of the second before a failover, not after.

**Checked** in virtual time: 200 seeds of random wants and stopping layers never give two requests within a window, and a
constant storm gives exactly one per window.
