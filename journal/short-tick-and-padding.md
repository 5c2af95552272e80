# Saving sends only when the processor is short

**Problem.** An idle edge waited up to 10 ms for each tick, and every edge spent up to 8% of its bytes on padding, although bandwidth costs more than processor time.

**The tick** is now 0.2 ms for each viewer of a shard, from 4 ms, until that meets the old square root at 121 viewers. It stops at 50 ms instead of 54, and stretches from half a processor instead of 0.6.
We did not build waking on each frame: the 4 ms tick is within 1 to 2 ms of the least that was measured with any.

**Padding** begins when the wanted layers take half of the processor, and never while bits are short. It ends below 0.3, since it saves about a third. So an edge that has been busier
can pad while it is only 30 to 50% busy. A budget that rises gradually would close that gap, and was not built: the edge prices a viewer by its present cost, and would understate its room for a failover over a wider range.

## Measured

`bench/cost` for 28 s on one Zen 3 core; three alternating runs, with the four sizes side by side. The new build had a longest usual tick of 48 ms, and no migration.
Most of the fall in delay is from [proving pictures whole](proving-pictures-whole.md): before the short tick, 20 viewers had 7 and 14 ms in one run on a shared machine.

| Viewers | Delay, median and p99 | 0f49a61 | Wire bytes for each of media | 0f49a61 | Cores | 0f49a61 |
|---|---|---|---|---|---|---|
| 20 | 3; 5-6 ms | 36; 45 | 1.067 | 1.097-1.104 | 0.17 | 0.14 |
| 300 | 21-22; 42-43 | 48; 74-75 | 1.067 | 1.146 | 0.35-0.43 | 0.22-0.28 |
| 750 | 27-29; 55-60 | 57; 92 | 1.146 | 1.146 | 0.56-0.58 | 0.52-0.58 |
| 1,000 | 32-36; 65-97 | 60-62; 103-117 | 1.146 | 1.146 | 0.62-0.73 | 0.66-0.75 |

All viewers were clean. Frozen time was 0.02 to 0.05% against 0.00 to 0.03%, but 0.49% in one run of 1,000, which we did not trace.
The median cost at 750 was 6% higher, inside the old range, so the usual tick went from 48 to 50 ms afterwards.

This change alone, in `tidewater` with 3,750 viewers and migration, three alternating runs:

| | Before | After |
|---|---|---|
| Clean | 100% | 100% |
| Delay, median and p99 | 30-31; 67-82 ms | 30-31; 69-86 ms |
| Cores at the peak | 2.73-2.87 | 2.75-3.06 |
| Wire bytes, over the run | 1.147 | 1.137-1.139 |

## Unpadded parameter sets misled the estimator

A train is measured without its first packet, which was taken to be of the mean size. An H.264 keyframe begins with tiny parameter sets, which padding had often hidden.
Chromium on 2.5 Mbit/s then once took 13 s to reach a layer of 2. The edge now tells the estimator of such a head. The lowest early estimate of 40 lab viewers rose from a median of 2,315 kbit/s to 2,407.

With three browsers and their fleets on three cores, 1 join of 36 still settled late, and 1 of 20 before. In its trace one keyframe measured 9% slow, probably from the machine's noise,
and each later keyframe corrects only an eighth of such an error. A quicker recovery has not been tried.
