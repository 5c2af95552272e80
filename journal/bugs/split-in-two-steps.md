# A split that came in two steps was not suspected

Ids: cascade-11 of f187c207

State: fixed

Found by: a model tester of the tree

**How it showed.** An origin was cut from half of the fleet, and its edges 30 s later. That half then said `not-live` of a stream that was being watched.

**Cause.** Edges were tied to an origin only within 30 s of this edge's own last word from it.

**Fix.** They are also tied to the last hearsay: gossip has the origin alive, or one of its streams is served. At first the doubt lapsed for one round between the two signs, in 8 of 20 seeds, so word of a served stream now counts for a load's life longer.

**Cost.** An edge that goes silent up to about 36 s after an origin, where it was 30, counts as a possible split.

**Tests.** `TestASplitInTwoStepsIsSuspected` in `sim/treesim`.
