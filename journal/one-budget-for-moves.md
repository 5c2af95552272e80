# One budget for the moves that edges choose to make

**Problem.** With 400,000 viewers on 80 edges, 15 busy edges were found degraded within 11 s, and each sent its viewers to the others in 2 s. The fleet collapsed.
The limit of a fifth was counted within a zone, and each machine was a zone. An edge that was too congested to report dropped out of the count. Five other kinds of move each had a pace of their own, and none looked at the fleet.

**The rule.** Each edge has one token bucket, `balance.Budget`, which it fills from a survey of its peers.

| Choice | Why |
|---|---|
| 2.5% of the edge's viewers a second, saved for 2 s | It was the pace of evening out, which must move half of an edge's viewers within a minute. The 2 s give spilling its former 5% at once |
| Nothing while over about a fifth of the peers ail | A third was proposed. But the large run was already lost with 15 of 80 |
| Peers that only lower layers do not close it | A fleet that is short throughout must be able to fill a new edge |
| Silent peers are counted, and not named | Beyond 128 edges each hears of a changing sample |
| An edge that cannot keep its viewers shares the sum of all buckets with the peers that are not well, or one edge's 2 s if that is more | The sum alone would take 20 s to empty one of three edges. A fleet must bear one edge's death anyway |
| A busy edge gets no verdict for 10 s | Hand-overs cost it more of what it lacks. Without any limit, a stuttering edge that is half full would never be left |
| A path counts as busy only once its limit has been met, and only up to 1.5 times that | Beyond that it has narrowed, and the viewers are better off elsewhere |

## What each part gained

These are seeds of the simulation that failed.

| Schedule | 0.8.0 | The budget, and busy processors | And busy paths |
|---|---|---|---|
| `full-links-recover`: calls are late for a second, on links that are 80% full | 2 of 16 | 2 of 16 | 0 of 24 |
| Ten edges that are two thirds busy, with a surge, a slow edge and a restart | 5 of 8, with up to 142 of 918 viewers dark | Not run | 0 of 8 |

**Wrong guess.** We expected the budget alone to cure the first. But one edge among four that are heard to be well is just the case in which it opens widest, and the others overflow only after all have moved.
