# Over how many edges an edge spreads its backups

**Problem.** In [the first run of `scale/breadth` with backups](four-hundred-thousand.md), the busiest edge was 30% above the mean once eight of 80 had been lost. The limit is 15%, and before backups the figure was 6 to 9%.
Front doors used to seat a dead edge's viewers anywhere. Now they go to its backups, which were the next four edges on a ring for each shard, so twelve there. An edge that follows several dead ones gets a twelfth of each.

A model of that scenario's 13 failures on a ring of 80, with 300 draws for each row:

| Backups of an edge | Busiest edge above the mean: median (5th to 95th percentile) | Draws within 15% |
|---|---|---|
| 12 | 26% (17 to 43) | 1% |
| 24 | 17% (12 to 25) | 29% |
| 32, the old limit | 15% (11 to 20) | 56% |
| **48** | 11% (9 to 14) | 99% |
| 79 | 6% | All |

| Option | |
|---|---|
| Hand sessions over afterwards, to the edges that have restarted and are nearly empty | It comes after the peak, and moves viewers of healthy edges. Not built |
| 16 for each shard, up to 48 | An edge of one shard would call 22 nodes in place of 11. Its backups [already cost more than their target](backup-cost.md), and it has no other core for the calls. The usual seeds of the simulation passed with this |
| **The same, but four for an edge of one shard** | Chosen. Large fleets of such edges stay as uneven as they were |

With 48, `scale/breadth` passed with 240,000 viewers, and its busiest edge was 9.0% above the mean.

**The cost was not measured by itself.** By the earlier profile a backup takes about 0.15% of a core in calls. That makes 2.4% of an edge of three shards, where it was 0.6%, and 0.9% of one with eight.
Introductions also share fewer calls in a surge. The simulation's edges have one shard, so only runs on machines test the wide spread.

The spread does not change how many sessions lose both backups with their edge. That is about 0.8% of the dead edges' sessions when a tenth of the fleet fails at once.
