# A viewer who goes home can miss a few frames

Ids: none

State: open

Found by: [going home](../going-home.md)

**How it showed.** In one seed of 24 of `home-after-a-lost-zone`, with zones 140 ms apart, one or two of ten viewers missed two or three frames as they changed over. The gap was 0.3 to 0.4 s.

**Cause.** Both edges were exact. The old one seems to have held the frames beyond its cursor for over 250 ms, and sent them as the keyframe came at which it was to stop.
The client had stopped waiting for it by then, and played the new edge's keyframe a few milliseconds before those frames arrived. Why they were held so long was not traced.

**Tried.** A client that waits 50 ms longer in that case missed no frame in that seed. But it cannot tell that from a sender's pause, which then costs 50 ms more, and `TestASendersPauseDuringADrainCostsOnlyThePause` forbids that. The fix belongs in the old edge's hold.

**Test.** `TestKnownIssues/a-far-move-skips-frames`.
