# With every origin down, edges work harder than they did sending

Ids: N55 of f187c207

State: partly fixed

Found by: `faults/origin-all-down`

**How it shows.** The scenario requires that an outage costs edges, which are also the doors, no more processor time than the 5 s before it. They take about a tenth more. No promise breaks.

**The trace.** 2,000 viewers make about 17,000 offers in the 10 s. A profile of two edges had no hot spot: serving HTTP took 42%, the shards 15%, Go's scheduler 15% and collecting garbage 10%.
Two parts are new since 0f49a61. Edges renew their backups' leases. And to see whether a ticket is the client's own, the door parsed every offer, also those that it then refused, which took 6%.

Each figure is the ratio in one run, on eight cores of a busy machine. The last three runs of the second row alternated with those of the third.

| Build | Runs |
|---|---|
| 0f49a61 | 0.92 |
| Before | 1.05 (void), 1.13, 1.28, 0.98, 1.08, 1.11 (void), 1.12 |
| **The door searches the offer for fingerprints, and parses it only if they differ from each other or from the ticket's** | 0.99, 1.10, 1.06 |
| That, and an edge without a feed ticks all viewers together every 64 ms | 0.67, 1.06 |
| No check of the ticket's owner at all, as a bound | 0.97, 0.70 |

The search was kept. The slower tick was not: the runs scatter more than it gains, and it delays the restart. A cache of parsed offers was dropped on paper, because each retry has new ICE credentials.

**What is left.** A third of the offers come in one second, as each client tries several doors before it believes `unfed`. Fewer tries would slow the failover from a split. There has been no time for another attempt.

**Test.** Only the scenario, since virtual time does not count the work of HTTP. A schedule that compared the two was tried, and its outage cost half of what sending did. The scenario cannot be an expected failure either, since it passes about one run in three. `TestASoleFingerprintIsTheOneThatParsingFinds` covers the search.

With 500 viewers on four cores, one later run passed at 0.71. There were no cores for the full size, and no further fix was tried.
