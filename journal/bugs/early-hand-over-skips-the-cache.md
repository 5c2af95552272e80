# A session that is handed over before its first frame waits for a new keyframe

Ids: N23 of f187c207

State: fixed

Found by: [the outside check](../outside-check.md)

**How it showed.** An edge began to drain as stock clients were joining it, and one of their backups was paused. The sender ignored requests, and its keyframes were 2.8 s apart.
Three viewers, in two runs, connected just after a keyframe. Their video began at the next one, 3.25 to 3.45 s after their offers.

**Cause.** With one backup, the hand-over needs no round trip, and comes in the session's first tick. The backup places its cursor as for any migration, after the moment at which the last edge stopped.
So it passes over the cached group, although the viewer has been sent nothing. In the simulation, six of six seeds show this with one backup, and none of six with two.

**Fix.** A planned hand-over waits for a newcomer's first frame, for up to 1 s.

**Test.** The schedule `hand-over-before-the-first-frame`.
