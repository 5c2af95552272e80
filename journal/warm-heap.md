# Surviving a neighbour's death on a busy core

Code: `cmd/spillway/garbage.go`, `base/hugepages`, `edge/plan.go`, `edge/roster.go` and `edge/bwe/pacer.go`.

**Problem.** With delay in hand up to 4,250 viewers, the surge's first frame failed at every load. On a freshly started guest the headline did far worse:
92 and 94% clean, hundreds refused, a first frame p99 of 3 s, and survivors only 72% busy afterwards.

**How we knew.** `perf record` on the four survivors for 3 s after the kill. Joins took 2.6 s of their cores, and page faults another 1.24 s, a quarter of that on the shards.
We had let the heap grow fourfold in a rush to spare the collector, so every join's 165 kB of garbage went to a page that had never been touched. In a guest whose host has
not backed that page, it costs 3.4 ms a MB. A collection costs 40 ms, which is 0.8 ms a MB at 48 MB of headroom.

Runs below are the headline cut to 48 s, on a guest whose speed swung by a quarter, often with other load beside it. Times are p99s in ms.

## Memory

| Option | First frame | Delay | Verdict |
|---|---|---|---|
| As it was | 3,150, 2,975 | 98, 157 | |
| Only this: 200 MB backed at the start | 434 | 63 | Faults fell from 1,240 ms to 14. But an idle edge would hold it all, and the lab's figure for a viewer, 5 kB, would be a lie |
| Only this: 48 MB of headroom, and no more in a rush | 514 | 78 | 77 kB a viewer |
| Backed, with the usual 50% of headroom | 514, 698, 2,714 | 87, 179, 133 | This and the next two rows alternated, with the faster opening, 200 movers a second and no rests |
| Backed, with 48 MB | 550, 505, 516 | 133, 157, 73 | **Chosen**, and backed in steps of 4 MB once a shard is half busy, but not while joins wait |
| Backed, with 128 MB | 569, 572, 493 | 97, 149, 75 | No better |
| 48 MB for each core (a8208c9, removed in 85b12c8) | | | On an edge of 8 cores a viewer took 114 to 118 kB, where it took 47 to 48 |

So an edge with over 96 MB of live heap still meets fresh pages in a rush. The headline's edges grow by 104 to 122 kB a viewer at their peak, where they grew by 131 to 152.

## The other changes

| Change | Gain by itself |
|---|---|
| A viewer's turn to move is its seat's number | The old count began again whenever one viewer left a growing crowd. 840 movers who should have come over 1.05 s came over 0.6 s in two runs of six |
| The opening pace is 2.5 times the lowest layers, and lasts 100 ms | From the handshake to the last of four pictures, the median fell from 66 to about 44 ms, measured at a similar pace. The slowest, whose keyframes outgrew 32 kB, had waited 120 to 140 ms for the first feedback. 4,851 modelled phones were as clean as before, 99.6% |
| A new viewer stays low while other joins wait | Three runs each: delay 60, 64, 88 against 73, 79, 87; gap 1,760, 1,972, 2,113 against 2,097, 2,118, 3,986; nobody refused, against 71 in one run. The first frame did not change |
| Movers come at 300 a second for each core, not 500 | We compared 250 with 500, and the difference was lost in the noise. 300 is reckoned: the slowest rate at which one edge takes 400 viewers a core within a gap of 2.5 s. At 500, newcomers of the movers' half second waited 200 to 500 ms for an answer even on cores 60% busy. It makes the last mover 0.3 s later |

## What failed, and wrong guesses

- An opening pace of 3 times the layers overflowed a link of 2.2 Mbit/s with a queue of 100 ms.
- We took the join queue's rests for useless beside lowered threads. In five alternating pairs the delay was 106 to 149 ms with them, and 151 to 263 without. They stay.
- The faster opening was blamed for a failure of `faults/overload-catch-up`. Over eight seeds, that failed seven times before the change and seven times after it.
- For the delay, four builds ran side by side six times, each with 1,200 steady viewers on one core that was 78 to 92% busy. Medians: 164 ms with 48 MB of headroom,
  218 with 128 MB, 167 with that and profile-guided optimisation, and 164 with that and a tick of 74 ms. Each spread over 110 ms or more, so none is shown to gain.

## Two false refusals that the rush showed

A door passed on the first `full` that it heard. If that edge lacked seats and the others processor time, `limit` named seats that were free elsewhere. An edge's load now says what it lacks.

A door whose own queue of joins was too long said `full` without asking anyone; we take that for the cause of four false refusals in a run at 4,250. It now passes on a bounded number.
Our first form took those from the limit on hedges, and the independent check showed that a flood then left none to get round a paused edge.
