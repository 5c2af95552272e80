# A viewer who goes home can miss a few frames

Ids: none

State: fixed

Found by: [going home](../going-home.md)

**How it showed.** In one seed of 24 of `home-after-a-lost-zone`, with zones 140 ms apart, one or two of ten viewers missed two or three frames as they changed over. The gap was 0.3 to 0.4 s.

**Cause.** Both edges were exact. The old one seems to have held the frames beyond its cursor for over 250 ms, and sent them as the keyframe came at which it was to stop.
The client had stopped waiting for it by then, and played the new edge's keyframe a few milliseconds before those frames arrived. Why they were held so long was not traced.

**Tried.** A client that waits 50 ms longer in that case missed no frame in that seed. But it cannot tell that from a sender's pause, which then costs 50 ms more, and `TestASendersPauseDuringADrainCostsOnlyThePause` forbids that. The fix belongs in the old edge's hold.

**The hold, traced.** A mover's new edge asked for a keyframe 0.1 s before a periodic one. The answer came 0.3 s after that one, so the origin gave it a skew of 0.3 s.
An edge that hands over expects as much of the next keyframe, and holds each frame that long.

**Fix.** A viewer who still plays at its old edge asks for no keyframe within 0.3 s after the last, nor within 0.6 s before a periodic one. A keyframe that another viewer asks for can still have that skew.

The same runs showed a second fault, in 2 seeds of 115. A distant door's first call to the home edge took longer than its hedge, so a nearer edge got the viewer, who went home 20 s later. A door now waits 0.45 s longer for an edge that has invited the viewer from another zone.

**Test.** `home-after-a-lost-zone` has no excuse any more. It failed 3 of 115 fresh seeds before, and none of 250 after.
