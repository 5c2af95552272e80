# A keyframe for everyone, on a full link

**Problem.** `faults/overload-bitrate` froze its viewers 3 to 4% of the time, where 0.5% is allowed. With `--viewers 1000` it also seated only 185, where 200 must fit.

A keyframe there is eight deltas' worth. One for each of 130 viewers takes a 100 Mbit/s link 170 ms, give or take a quarter, and the player's buffer is 200 ms.
Yet keyframes came up to 411 ms late. A visit that had waited for the link took everything that had come meanwhile, so newer deltas passed the last viewers' keyframes.

## What was tried

Each row adds to the one before. All have 1,000 viewers; a figure is one run.

| Change | Seated | Frozen, % | What it showed |
|---|---|---|---|
| None | 185 | 4.19 | |
| A visit sends only what was due when it was, and books the next from then. Joiners are held to real time meanwhile. One ration covers the link, and shards divide it by their viewers' rates. The door shuts while lowering has yet to take hold | 185 | 0.20 | **P4 broke 638 times.** Lowering emptied the link a moment later, so the refusals were false |
| The door goes by the lowest layers again, and the link's is not wary after it has shut | 268 to 272 | 0.80, 0.50, 0.28 | Without room kept for a surge: 1.36, 1.07, 0.64 |
| The overhead is measured against the video that has left | 259 to 264 | 0.88, 0.47, 0.91, 0.34, 0.76, 0.71 | Joiners' catching up had counted as overhead, and halved the budget for seconds. The freezes came where two keyframes lay close together |
| A joiner asks for no keyframe if the cached group is young | 266 to 278 | 0.21, 0.34, 0.21, 0.23, 0.47, 0.25 | The link was topped up whenever the layers' measured rates ebbed |
| The budget ebbs with them | 254 to 265 | 0.09, 0.08, 0.12, 0.06, 0.22, 0.07, 0.14, 0.06, 0.13 | **P4 broke in one run,** 3 times: a stream's first rates are too high, and the door shut at 72% |
| **Only between surges** | 258 to 272 | 0.08, 0.04, 0.13, 0.16, 0.19, 0.49 | With 500 viewers: 0.03, 0.06, 0.08 |

Three new seeds then gave 0.28, 0.04 and 0.08. The margin is thin on both sides. The 0.49 is seed 7, which was the worst in the two rows before as well. A refusal is true from 75% of the link, and the emptiest link at one had 77%.

**A steady lag for each viewer** would spread the keyframes, and was not built. It helps only if a viewer has it from its first frame, when the edge does not yet know that it
will fill; and we reckon that without ordering it takes lags of 300 ms or more. Ordering adds no delay. A lag is what is left to try for keyframes that are larger still.

## Every join asked for a keyframe

A viewer's layers are planned before its first frame, when it has no layer yet, and that counted as waiting for a keyframe. So while joins went on, the whole audience
got one every 2.25 s on top of the periodic ones. Nobody had meant that. Without those requests `TestADeafEncoder` failed, since one periodic keyframe that
followed a request by chance cleared the sender of ignoring them. It now takes two in a row.

## Shares by rate starved joiners

Dividing the link among shards by their viewers' rates was right only for a full link with many viewers. A joiner has no rate yet, and
then takes three times its layer's. Alone on one of 16 shards it got 48 kbit/s worth of the link, and its first train silenced the shard
for up to 1,253 ms, where it had been 42. `faults/overload-catch-up` broke P4 in two runs of three on one seed, by refusals at under half of the link's rate.

Now only one and a half times the viewers' rates is divided by rate, and the rest by heads. A joiner counts for the layers that it will take, and a
shard's debt is kept in bytes when its share grows. The longest silence is 44 ms, and `overload-catch-up` passed on nine new seeds.

## When order does not help

| Case | Ordered | Not ordered | Chosen |
|---|---|---|---|
| The path drops packets (`scale/bottleneck.sh`): clean viewers | 55, 54, 63, 59% | 82, 75% | No order while it drops |
| Visits are over 300 ms late, as 200 movers land on two full links: viewers who froze for over 1 s | 0, 0, 0 | 26, 18, 1 | Order. Unordered visits are so long that movers hear nothing and move again |

In one of those three ordered runs the edges sent viewers away and refused 117, because an ordered backlog keeps visits late for longer. Before any of this they did so in all three.
A link whose layers fit now counts as easing, which gives the backlog 2 s more. In three more runs nobody was sent away, and pictures were frozen 1.8 to 2.0% of the time, for 7.7 to 10.4% before.

## What it costs at normal load

This work and that on [thin links](thin-links.md) add to every visit. Three alternating runs each of `49ca8c8` and `f0fd0cd`, on an otherwise idle 32-core guest:

| | Before | After |
|---|---|---|
| `tidewater`: clean | 99.98%, void, 100% | 99.92, 100, 100% |
| First frame in the surge, p99 | 486 ms, void, 400 ms | **601**, 420, 410 ms |
| Delay added, p99 | 135 ms, void, 117 ms | 163, 157, 127 ms |
| Viewers per edge core, in the busiest 5 s | 759, void, 818 | 720, 676, 696 |
| 2,000 steady on two edges: the same | 687, 724, 828 | 927, 844, 969 |
| Seconds of an edge's processor in 11 s, and of those in `gather` | 15.6, 15.2, 13.9; 0.79, 0.69, 0.75 | 13.7, 14.1, 14.1; 0.87, 0.89, 0.78 |

The fall in `tidewater` looked like a cost of a tenth, but the profile shows under 1% more in `gather`, and the steady load moved the other way. We suspect that the busiest 5 s
fall elsewhere, now that joins bring no keyframes, and did not check. The delay misses its 100 ms before and after, and may have grown.

## Faults on full links

`faults/full-links` kills an edge, drains another, and kills a relay and an origin, while the links have room for the movers only at the lower layer. Everyone fits, and yet
the edges sent 133 to 147 of 400 viewers away in three runs. Those piled onto the next edge, which did the same. The gap's p99 reached 5.3 s in one run, and 1.0 s for the drain in the others.

| Seen | Change |
|---|---|
| An edge sent viewers away with 88 Mbit/s granted, where their lowest layers took 58. A surge spared the settled viewers, which was meant for the processor | The link lowers them at once |
| An edge took 181 viewers where 150 fit, since movers were refused only after 3 s of too much | It refuses them by count |
| With every edge at that count, a drained viewer was told `draining`, which broke P4. The edges read as closed, and a door asks no closed edge | Such an edge reads as full |
| The count went by the measured overhead, which doubles while movers wait for a keyframe. An edge refused at 85 viewers, falsely | It goes by the least overhead |
| A new publication's first rates are 60% too high, so an origin's death had edges send viewers away | Rates count at their least over a group, and a link that the lowest layers fit is given 2 s more |

| Movers are refused when the lowest layers fill | Runs in which viewers were still sent away, after the origin's death |
|---|---|
| 88% of the link, before the last change | 3 of 3 |
| 84% | 3 of 3 before it, and 1 of 3 after |
| **80%** | 0 of 6; gap p99 1,070 to 1,171 ms, and 250 to 290 ms in the drain |

Counting ten newcomers in a look as a rush, where it takes 100, cured the kill and not the drain. Telling doors of fewer seats on a full link did not keep movers from it, and was removed.

**The price** is paid by a fleet that is a little too small. With 440 viewers on three links, 19 were refused for as long as the fourth edge was away. At 84% those were 0 and 4.
