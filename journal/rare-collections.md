# A busy edge collects its heap a third as often

Code: `cmd/spillway/garbage.go`.

**Problem.** At 950 viewers a core the headline's viewers were clean, but the delay's p99 was over its 100 ms. That limit allows 0.4 s worth of the witnesses' frames to be late in a whole run.

**How we knew.** We counted late frames in slices of 100 ms, beside each shard's worst lag and Go's count of collections. An edge makes 7 MB of garbage a second, most of it the feed's frames, and 19 MB in the surge.
With 48 MB of headroom it collected 9 to 12 times in the 40 s from the surge on.

## Options

The guests' speed moves too much to compare whole runs. So two edges on Zen 5 cores, 78 and 83% busy, drew their options anew every 4 s, for 104 slices in all.

| Option | Slices | Late frames in a slice, median | Worst lag, median | Processor |
|---|---|---|---|---|
| No collection in the slice | 30 | 0.33% | 71 ms | 80.4% |
| One collection | 22 | 1.21% | 91 ms | 80.9% |
| No collection, and the shard never renews its time slice | 14 | 0.45% | 70 ms | 80.8% |
| One collection, and the same | 38 | 2.03% | 94 ms | 80.8% |
| A tick of 46 ms | 40 | 0.99% | 90 ms | 82.6% |
| A tick of 55 ms | 40 | 0.86% | 84 ms | 80.8% |
| A tick of 66 ms, as it was | 24 | 0.82% | 72 ms | 77.4% |

One collection makes as many frames late as five keyframes do. While it marks, the shard also pays for Go's write barrier on every packet that it describes.

**Wrong guesses.** We thought that the shard lost its time by handing its thread to Go's scheduler every 4 ms. Keeping the thread gained nothing.
We also expected a shorter tick to leave 10 to 20 ms more for a late round. It costs as much in lag as it gives.

**Chosen:** a busy edge's heap may grow fourfold, up to 224 MB in all. A heap of 150 MB reaches that at the usual pace, so a large edge pays nothing.
The pages are backed from 40% busy, not 50%, which the headline's edges reached only in the surge. The two changes were not measured apart.

`tidewater` with 4,750 viewers, alternating on an idle Zen 3 guest. Times are p99s in ms.

| Heap | Clean, % | Delay | First frame | Collections from 30 s on |
|---|---|---|---|---|
| 48 MB of headroom | 99.98, 99.03, 96.08 | 147, 153, 211 | 474, 448, 2,784 | 12, 9, 12 |
| **224 MB in all** | 99.98, 100, 100 | 116, 123, 105 | 401, 610, 409 | 3, 3, 3 |

It costs an edge of one core about 110 MB. [An earlier trial](warm-heap.md#memory) of 128 MB had shown no gain, in shortened runs beside other load.

In those runs an edge backed only its present goal in advance, so it had to back about 40 MB more during the surge. It now backs the goal that a quarter more viewers would give it. That was not measured by itself.

The frames' memory was [later used again](reused-frames.md).

## Two runs on one machine are not two lone runs

Earlier figures came from two headlines side by side, on 16 cores each. A viewer then cost about 810 µs, against 630 in the next run, which was alone on the same guest.
We take its virtual cores for threads that share real ones. The headline is now always run alone.
