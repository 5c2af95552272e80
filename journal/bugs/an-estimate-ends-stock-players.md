# A passing shortage ended stock players' sessions for good

State: fixed

Found by: model testers of narrowed links and stalled hosts

**How it showed.** A path narrowed for a few seconds, or only seemed to. The edge ended the newest sessions, often half of all. Our clients asked again, and stock players stayed dark.

**Cause.** Shedding had one action, which could not be taken back, and it rested on the roughest measurement that the edge makes.

**Fix.** A stock player that is shed loses only its seat. It is sent nothing but a report every few seconds, and its checks are answered. It takes a seat again as soon as a viewer who fails over could, ahead of newcomers, and goes on from a keyframe on its lowest layers.
Meanwhile its backups are asked every 2 s to take it, and the edge probes its path as it does for newcomers who wait. Our own clients are ended as before, since only an offer can be told a reason or be sent to any edge.

Its audio stops too. With thin lowest layers audio is a third of what a session takes, so keeping it would darken half as many again.

**Cost.** A stock player that would have asked again at its session's end now waits for this edge or its backups, and hears no reason.

**Tests.** The schedules `full-of-stock-players` and `full-beside-an-empty-edge`. A first form of the second also killed the narrowed edge. In one seed of 200 that edge had lost its pact in the overflow, so no session migrated. That is not part of this bug, and was not fixed.

In one seed of 200 the narrowed path overflowed twice at one rate, and so passed for a token bucket, whose rate is held for 40 s. A path that sustained 1.5 times that rate a few groups earlier is now taken to have narrowed. All 200 then passed, and 4 of 4 fail without the fix.
