# An edge whose path narrows behind a deep queue collapses again and again

Ids: edgy-2, N59

State: partly fixed

Found by: a model tester (the edge)

**How it showed.** An edge with 80 viewers fell to 13 Mbit/s behind a queue of 800 ms, where the lowest layers just fit. In 7 runs of 12, under half of the pictures came in two or more later spans of 4 s, up to the runs' end at 44 s.
With `--max-mbit` one run was steady. In 3 runs of 14 the origin, whose only edge that was, also sent its sender away as cut off.

**Causes and fixes.** We logged each sample of the controller in the simulation. The files are in `edge/overload`.

| Cause | Now |
|---|---|
| A round was judged after the usual wait for feedback, and so before its own had come. The pace stayed infinite for 9 to 12 s | A shared queue of over 200 ms adds to that wait at once (`history.go`) |
| A path with a fifth of the rate takes half a second to serve one round | The limit is cut as soon as the latest arrivals show that the queue has grown by 200 ms (`backlog.go`) |
| A cut among the top layer's large packets set a limit on packets that the lowest layer did not fit. 26 viewers of 80 were shed for it | The bits are blamed first (`cut.go`) |
| Heartbeats are charged 600 bytes each, so a frozen edge measured too many bits, and lifted its limit | A run of small packets counts for little more than its true bits (`surcharge.go`) |
| More packets in the same bits passed for a wider path | That takes more bits (`doubt.go`) |
| After two groups of collapse, the path passed for a token bucket, and a wrong limit was held for 40 s | A path that has lately carried twice as much is not shaped (`shaper.go`) |
| A surplus viewer waited while the keyframe that would lower it went stale | On a measured path it is served then (`edge/tick.go`) |

**On processes,** 80 viewers of 120, 300 and 700 kbit/s were narrowed by `tbf` with a queue of 800 ms, and watched for 40 s. Each cell has three runs, on shared cores. 32,000 frames were due.

| | Frames | Gaps over 3 s | Gaps over 1 s, from 8 s on |
|---|---|---|---|
| 16 Mbit/s, before | 13,100 to 21,700 | 100 to 163 | 224 to 646 |
| 16 Mbit/s, after | 26,400 to 27,200 | 0 or 1 | 128 to 138 |
| 13 Mbit/s, before | 10,100 to 14,200 | 161 to 203 | 402 to 682 |
| 13 Mbit/s, after | 21,000 to 23,200 | 4 to 16 | 170 to 294 |

**In the simulation,** these are the failing seeds, and in brackets the sum of the viewers that the failed checks name. The columns come from several late stages of the work.

| Schedule | Before | After |
|---|---|---|
| `narrows-deep` | 20 of 20 (1,629) | 2 of 32 (32) |
| `a-deep-queue-keeps-collapsing` | 24 of 24 (2,999) | 13 of 24 (278) |
| `narrows-shallow` | 22 of 48 (437) | 9 of 24 (61) |
| `squeeze-bits` | 3 of 72 | 0 of 72 |
| `cold-flood` | 17 of 60 (257) | 15 of 60 (177) |
| `flood-bits`; `flood-packets` | 13 of 56; 8 of 72 | 9 of 56; 9 of 72 |
| `collapse-movers` | 12 of 24 (1,008) | 13 of 24 (732) |
| `narrows-briefly` | 32 of 32 (3,914) | 32 of 32 (3,987) |
| `tight-goodbyes` | 0 of 8 | 1 of 8 (3) |

**Tries that failed.**

- Awaiting feedback behind any queue. It delayed the first answer to an overflow of a short one.
- Counting trains without a report as lost. That made the first cut accurate on paths of 13 to 23 Mbit/s, where it is about 45% too high. But `narrows-shallow` gained nothing, and a small path shed too many: `squeeze-bits` failed 10 seeds of 60.
- Cutting after 200 ms of heavy loss, in place of 400. A burst of other traffic then cut the limit to a fifth of the load.
- The lowest layer for everyone for 4 s after a deep cut. `narrows-shallow` failed 16 seeds of 24, in place of 12.
- Ending the drain when the queue is reported empty, and pacing above the capacity while it is. Neither gained anything.

A window on unacknowledged bytes that is always in force, in place of the estimator, was not built. A limit that is lifted still makes the pace infinite.

**Cost.** One more addition for each send. If over half of an edge's viewers fall steadily behind by 200 ms on their own machines, an unstated path is cut sooner than before.

**Draining a deep queue.** A keyframe can fill a queue of 1.3 s at once. The edge's reports to its feed then stand in it too, and the edge goes unfed for over a second. At half the pace that queue took 3 s to drain, and the keyframe that came with the feed's return waited for that.
Behind a queue of over 200 ms the pace is now a tenth of the limit's bits, until the forecast is under 200 ms. The packets are not reduced, since the viewers' requests take most of those.

| Pace behind a deep queue | Seeds of `narrows-deep` that fail, of 200 |
|---|---|
| Half, before [the repairs were bounded](first-limit-silences-a-few.md); after | 4; 7 |
| A quarter, until the forecast is empty | 4 |
| A tenth, likewise | 3 |
| A tenth, until it is under 200 ms | 1 |

On eight hard seeds, slowing down as soon as reports showed a shared queue of 250 ms gained nothing. In the seed that is left, a queue of 1.46 s fills at a keyframe, and two viewers of 95 freeze for just over 3 s.

**Open.** Where the lowest layers take about 95% of the path, a few viewers are sent away, and a keyframe's backlog can make all skip a group. On processes, freezes of 1 to 2 s also recur for up to 20 s where they take less.
Behind a short queue, a narrowing can cost two keyframes, so that some viewers freeze for over 3 s.
Since [cuts judge the lowest layers by their true size](short-queue-sheds-viewers-who-fit.md), 6 of 60 seeds show that, so its expected failure has [a schedule of its own](../steady-seeds.md#searches-for-known-issues).

Since a deep queue is drained at once, viewers still freeze 15 s after the narrowing in 1 of 60 seeds, and 4 of those 60 have a gap of over 3 s. The expected failure searched 10 seeds for the first, and now searches 120 for either.

**Tests.** The schedule `narrows-deep`, and `backlog_test.go`, `cut_test.go` and `surcharge_test.go`. `TestKnownIssues/a-deep-queue-keeps-collapsing` and `a-narrowing-costs-two-keyframes` are expected to fail.

**Review.** A model reviewer who did not write the change checked the wider search of `a-narrowing-costs-two-keyframes`. Its schedule and verdict are the same, and f187c207 did not have it.
