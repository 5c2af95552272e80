# In a large fleet, a fault that all edges share made most of them degraded

State: fixed

Found by: the lab, at [365,200 viewers](../where-the-time-goes.md)

**How it showed.** All viewers lost 2% of their packets and asked for keyframes. Within 1.5 s, 207 of 332 edges were degraded, and half of the audience was moved for nothing. 53% stayed clean.

**Cause.** An edge compared its viewers of now with the loads that it had of its peers. We had taken those to be 0.2 s old, which holds up to 24 edges. In a large fleet they come in turns, and are up to 1.5 s old.
So each edge saw healthy peers, and no rival for its turn. From its first alarm it also kept keyframes from the viewers who had asked for one, which made a real freeze of the false alarm.
No simulation had both a shared fault and over 24 edges.

**Fix.** An edge goes only by loads that were measured after its own trouble began, and waits until half of its peers, or ten, have sent one. Its claim to a turn stands only by loads from after the claim.
The alarm ends as soon as the peers show the same trouble. No time in this depends on the fleet's size.

**Wrong guess.** We first made the alarm wait for new loads too. An edge on trial then spent a keyframe request in that time, and a newcomer waited 3.2 s (`unwell-edge-comes-back`, seed 2).

**Test.** `TestOldLoadsSingleNoEdgeOut`. Without the fix, 61 of its 100 edges are degraded.
