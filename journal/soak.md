# What half an hour of churn showed

`spillway-lab bench --only soak --scale 0.15` at `113eafa`: 300 viewers of the mix on one edge core of a busy machine, and 9,000 joins.

| | First tenth | Last tenth | Ratio, at most 1.1 |
|---|---|---|---|
| Each second's worst delay | 59 ms | 60 ms | 1.02 |
| The edge's resident memory | 76 MB | 87 MB | **1.15, missed** |

99.99% of the viewers were clean and no promise was broken. Goroutines and files stayed level, and so did the relay's and the origin's memory.

**The cause.** Memory rose in ever rarer steps, which no leak per session would do, and a heap profile had more of the frames' bytes. A shard's batch is
emptied by shortening it, so its far end still points at the lines of whoever last had so large a batch. A line remembers its last 128 frames.
While its viewer watches, the cache holds those anyway; once the viewer has left, that one pointer keeps megabytes alive.

**The fix.** A viewer that leaves forgets its streams. Clearing the batch after each send would have put work on the hot path,
and left other late holders of a viewer, such as the handshake's timer.

| 300 viewers, 4,500 joins in 200 s, side by side | Live heap, every 10 s |
|---|---|
| Before | From 31 MB up to 40 |
| After | 29 to 31 MB throughout |

## Run again

At `bd24892`, with `--scale 0.2`: 400 viewers on one core. Memory went from 77 to 79 MB (1.02) and the worst delay from 92 to 87 ms.
99.99% were clean, and no promise was broken.

An attempt before that ran the full 2,000 viewers, the fleet and the lab on four cores, by mistake. It was void, with the lab up to 11 s late, and
broke all promises but P2 and P3.
