# Masking a slow relay

**The problem.** At 400,000 viewers, 42 of 46 violations were late pictures, probably behind a relay that lost 60% of its time.
An edge left its relay only when that had lacked chunks for 300 ms, or had failed to deliver them for 500 ms. One that stuttered for less was never left.

**The test.** `TestTheStandbyMasksASlowRelay` in `treesim` has seven edges under two relays, with round trips of 1 to 21 ms.
One relay either stands still for half of each period of 10 to 810 ms, or has its uplink cut to 40 to 60% of what its children take, behind a queue of 20 to 1,020 ms.
The figures are simulated. Each is a run's worst delay at any edge, as the median and the worst over the seeds.

| The edge | Stutters | Narrows | Seeds | Cost |
|---|---|---|---|---|
| Only leaves, as before | 251, 309 ms | 353, 650 ms | 24 | |
| **Asks the standby too once that leads by 100 ms** | 166, 284 ms | 199, 268 ms | 200 | A second feed until 2.5 s after the trouble |
| Feeds from both (`--both-relays`) | 9, 20 ms | 9, 20 ms | 200 | Twice the relays' output and twice the edge's intake, always |

The second is the default. The third is better in every run, but a fleet that was sized for one feed would overflow its relays' links.
The floor of the second is the 100 ms, a beat of 50 ms in which the lead is noticed, and the round trips for asking.

**Lowering the limits for leaving** gave 341 ms in an earlier study. It was not taken: a wrong move costs a hold-off of 30 s, and a wrong request only some traffic.

## What went wrong on the way

| Try | Outcome | Rule now |
|---|---|---|
| Allowing the link's present round trip for an ordinary repair | That includes the full link's queue, so one seed in 200 reached 351 ms | It allows the least round trip |
| Help alone | It hid a relay whose path drops large packets. The edge never left, and stalled each time that the help ended. `TestAnEdgeSeldomReturnsToARelayWithABadPath` caught that | A primary that loses a fifth of its chunks while it is helped is left |

Three more rules come from reasoning, and were not measured by themselves:

- An edge whose own link is full would only fill it further. It asks for no help while the standby's link has a queue too, and none for 30 s after help that did not bring it up to date.
- Both relays may offer the same chunks, so repairs are asked of the one that was called in.
- Only the primary is told of the edge's audiences, which would otherwise count twice.

A far standby is never asked, since [the reserve](far-zones.md) has its own rule. Branch relays do not ask either. The lead of 100 ms has not been tried on real machines.
