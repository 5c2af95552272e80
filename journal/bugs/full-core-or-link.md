# On a full core or link, the newest viewers stand for a moment

Ids: K18, K23; N52 of f187c207

State: partly fixed

Found by: overload-control.md, audit.md and warm-heap.md

**How it shows.** A core slows, or a crowd catches up on a nearly full link, and the newest viewers stand for 1 to 3 s. An edge may also say `full` while its core speeds up.

**What breaks a promise, and what does not.** In single runs, `faults/overload-processor`, `faults/full-links`, `overload/processor-2x` and `overload/surge` passed. `faults/overload-catch-up` (92.7% clean, for 99%) and `faults/overload-bitrate`
(0.65% frozen, for 0.5%) kept every promise and missed a threshold. The failing seeds of `surge-processor` and `even-out-learnt` miss only thresholds too: 5 and 1 of 160.
In a group of 10 s, joiners on a full link can stay over 1 s behind for more than 5 s, which the simulation counts against P6 (5 seeds of 24).

On shared cores, `overload/no-offload` and `overload/processor-2x` later failed both of their runs at full size, and `faults/overload-bitrate` its one (0.74% frozen). b88c99b failed all three too. With either build, some runs of the first two also broke P4.

**Fixed.**

- A crowd that filled an edge between two samples was given the headroom as seats, since that was counted only for those already seated. An earlier viewer then stood for 1.8 s, in seed 3 of `handshake-rush`. `headroomToCome` sets it aside first.
- Clients that stall together set no limit unless they are [most of the audience](minority-limits-the-edge.md), and a surplus viewer [waits a second at most](bitrate-rises.md).
- A late edge gave no grace to repairs of a layer that the viewer had left, lest they hold up the new layer's keyframe. It did so even once that keyframe had gone. In seed 12 of `core-slows`, a viewer lost a packet three frames before it, was refused every repair, and stood for 1.07 s until it gave the hole up.
  A viewer who still asks 250 ms and a round trip after that keyframe has left now gets the usual grace, if the edge is recovering and its shard is not in debt for repairs. That costs those few repairs. The test is `TestALateEdgeRepairsALayerThatWasLeftIfItsViewerStillWaits`.

**Open.** A price is a mean over 2 s, so it trails a core that changes speed.

On a stated path, catching up now [books its room](../join-credits.md), and `catch-up-together` passes.

The schedule `core-slows` takes a third of a full core's speed. These are the viewers who froze for over 1 s in its first 60 seeds, of 1,690:

| Try | Froze |
|---|---|
| None | 6 |
| Prices that follow a late shard four times faster | 168 |
| Holding back fewer surplus viewers, since late ticks save most of a seat's cost | 6 |
| Repairing a loss that the lag made late, which was kept | 4 or 5 |

In the three seeds that we traced, those who still froze had asked for no repair then, and the shard was about 200 ms late. We did not find out whether they were held back as surplus or by their own pacers.

Real processes were far worse: 71 of 260 viewers froze in `overload/core-slows`. [pressure.md](../pressure.md) has the causes and the fix, and those of `faults/overload-bitrate`.
A core that slows still holds its newest viewers back if lower layers cannot end the shortage, or if a crowd has just come.

**Tests.** `TestACrowdThatComesAtOnceLeavesHeadroomToo`, and the schedules `core-slows` and `unsegmented-core-slows`. In `TestKnownIssues` of `internal/sim`, `a-hand-over-stalls` is expected to fail.
hand-over-stalls.md has its cause. `a-slow-core-hands-over-too-late` and `a-slow-core-has-no-lower-layer-and-no-backup` are expected to fail too.

## A core whose speed swings

On four cores of a busy machine, `faults/overload-processor` passed its one run, and `overload/processor-2x` one of three. The other two sent 38 and 87 of the newest viewers away, and so missed `needless_moves`.

A log of each sample showed why. The cost of a viewer swung by about 15% either way within seconds, so the room went from 243 to 296 and then to 220. A waiting crowd takes every seat of the fastest moment, and a stream of one layer has nothing to give back.

**Tried.** Admitting newcomers at the highest price of the last 10 s sent nobody away in two runs. But it seated only 207 and 221 viewers, against 257 to 311, and one run broke P4 with 60 refusals that the judge found false. It was not kept.
The judge takes `full` as true from 90% of the core, so a swing of over a tenth leaves no number of viewers that passes both checks. The same swing would explain the one false `full` in seen-once.md.

Letting prices follow a late shard five times faster, and not four, passes `TestACoreThatLosesAThirdLowersEnoughViewersForTheNextKeyframe`. That was not kept either: faster prices have [shed viewers before](../pressure.md#wrong-guesses), and there was no time to rule that out.
