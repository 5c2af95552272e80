# An edge said `full` because other work had its cores for a second

Ids: N82 of f187c207

State: partly fixed

**How it showed.** In a run of `scale/event` with 400,000 viewers, one door told 12 newcomers `full` within 0.3 s, at the end of the surge. Each of its two edges used about 1.1 cores for three shards.
They shared eight cores with their audience, and the machine was 88% busy. Both edges lowered layers for 1 to 1.5 s, and then carried everybody again.

**Cause.** The logs have no samples of the controller, so this is inferred. A viewer's price is the shard's time over the time that others leave it. While a shard is late, time that others take counts within half a second.
That is right for layers, which must fall at once and come back by themselves. It also closed the edge to newcomers, though the shortage passed before they could ask again.

**Fix.** An edge that had room keeps it while a slower mean of the stolen time, over about 10 s, still shows room (`roomInAStall`). The lowest layers must fit at the present prices, and the audience may grow by only a tenth in 2 s.
A shard that is late for 2 s closes the edge as before.

| A model with 1,000 viewers on 40% of a core, 20 newcomers a second, and 38% of the core left to it | Before | After |
|---|---|---|
| For 1.5 s | Refuses, if a keyframe falls badly | Refuses nobody |
| For good: viewers when it has closed | 1,024 | 1,176 |

The second row is the cost: those newcomers take room that earlier viewers' higher layers would have had.

**What is left.** An edge whose cores are taken for longer says `full`. That is true of the edge, but the judge counts only the edge's own processor time, and reports P4. Edges need cores of their own.

**Test.** `TestASurgeIsNotRefusedBecauseOthersHaveTheCoreForAMoment` in `overload`.

What is left has no expected failure, since that refusal is right.
