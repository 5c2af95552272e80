# A few flooding viewers cost an edge 50 MB

Ids: lab-flood-memory

State: fixed

Found by: the lab's scenario `faults/bad-viewers`

**How it showed.** `flood_memory` was 1.65, where 1.2 is allowed. With 400 viewers it was 2.0, and 2.3 at b88c99b. Each edge's memory rose by 50 MB in one step, a few seconds into the floods.

**Cause.** That is [the reserve for a neighbour's death](../warm-heap.md), which an edge took as soon as any shard was half busy. On cores that the edges share, eight flooders do that to one shard of an edge with 80 viewers.

**Fix.** The reserve is for the garbage of a rush, so an edge also needs an audience of which a quarter would be one: 200 viewers a core, or 1,200 in all. The headline's edges, at 800 on one core, keep theirs. With 250 and 400 viewers on five cores the figure is now 1.11 to 1.14; full size was not run again.

**Failed.** Counting only a shard's own processor time, and not its waits for a core. A flood takes enough of that too.

**Cost.** A busy edge with fewer viewers meets fresh pages when movers come. One with more still takes its reserve, once, if a flood is what makes it half busy.

**Test.** `TestOnlyAnAudienceThatCanBringARushEarnsAReserve`.
