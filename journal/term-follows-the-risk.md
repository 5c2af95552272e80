# The term follows the risk

**The problem.** A term of 300 ms has a dead edge's viewers back in half a second. But [any round trip over 150 ms lapses it](bugs/late-calls-freeze-healthy-edges.md), and in a large fleet some host is always slow.

**Measured** in the simulation: six edges with 60 thin viewers, at 2% of their processors (quiet) or 35% (busy). Calls between nodes were 400 ms late for 15 s, or an edge was killed. Each figure is the mean of eight seeds.

| | Time frozen: quiet; busy | Pacts claimed: quiet; busy | A dead edge's median gap: quiet; busy |
|---|---|---|---|
| Neither change | 8.9; 9.6 s | 209; 218 | 0.50; 0.53 s |
| Rests alone | 1.0; 1.0 s | 24; 49 | 0.50; 0.53 s |
| The term by risk alone | 1.0; 0 s | 24; 55 | 0.50; 1.27 s |
| **Both** | 1.0; 0 s | 24; 17 | 0.50; 1.26 s |
| Rests, and always 1 s | 0; 0 s | 0; 17 | 1.24; 1.27 s |

A fixed long term is simpler, and spares a quiet edge its one freeze. But it gives up the aim of 0.5 s for every small fleet, which the scenarios hold it to. So the term is long only where the stake or the risk is high.

**How.** The term is the pact's extension, which 0.8.0 heeds, and changes only with a new pact. Changing the constant would have an older backup begin too soon, as the exhaustive check shows.
The backup's patience is the greater of the long term and what it gives a paused or stalled owner, and not their sum. So its longest wait grows only from 0.9 to 1.07 s. A backup of 0.8.0 adds them up, which is slower and as safe.

**What else had to follow.** A guarded keyframe waits for a renewal within the short term. Both sides call the arbiters earlier. A second backup outwaits a first one with a longer term.
An origin that takes over from a lost zone learns from the edges' loads whether their terms were long, and asks for no keyframe before their end.

**Wrong guesses.**

| Tried | Why not |
|---|---|
| The long term after one late call, or after the edge's own stall | `migrate-after-lost-renewals` and `migrate-edge-stutters` lost their 0.5 s. One lost packet says nothing of the next call, and an edge that stands still sends nothing under any term |
| Counting each failed call of an outage | `migrate-helper-fails` failed 2 of 20 seeds, for the same reason |
| Having all clients wait 0.2 s longer before they ask again | It slowed every viewer whose backups were gone too. A few of a busy edge's clients may now ask just before their backup begins |
| An owner's patience of 900 ms in place of 850 | Busy edges claimed 1 pact in place of 17. But 2 of 12 seeds froze a few viewers of an edge at 70%, whose own threads held its calls up further |
| The long term on a full stated path | A deaf sender's keyframe fell within it, and `movers-fit-a-link-on-lower-layers` had gaps of 3.2 s. Calls go first on such a path anyway |
| A rest that grows however many backups rest | A tester stalled all of an edge's four times, and killed the edge 4 s later. All six stock players stayed dark |
| Listing only backups that have answered since their pact failed | When all pacts had just failed, a newcomer had no backup for life |
| Judging arbiters while calls are late | One seemed nearer than another, so pacts were replaced just when that cost most |
| Reading the long term from the lost zone's loads | They lapse after 1.5 s, before the wait is over. The origin now remembers it for 3 s |

**At full size.** With the first of these changes, `scale/breadth` with 340,000 viewers no longer collapsed. It was 91.8% clean, and the gap at an edge's death was 3.1 s at the 99th percentile, against a limit of 2.5 s. That run was void for the lab's lag.

**The simulation's costs.** The new schedules charge a join 3.4 ms at its edge and 2 ms at its door, as that fleet's runs measured. The 80 µs for a kilobyte of sessions' states is an estimate, from backups' fifth of a join.
The older schedules keep their costs, since they were not tried with these.
