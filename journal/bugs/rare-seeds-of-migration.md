# Some migration schedules fail a rare seed

State: open
Found by: tests, with 200 seeds of each of 31 schedules at 0e2ffa88

| Schedule | Seeds | Failure |
|---|---|---|
| `migrate-in-pairs` | 81, 101 | A gap of 1.7 s in the audio, where the limit is 1.2 s |
| `migrate-fleet-pauses` | 56, 97 | A gap in the video that is about 0.1 s over its limit |

Any change can move them to other seeds. A later run of 150 seeds of each showed this.

**`migrate-fleet-pauses`** still fails. In seed 97, the pause begins at a keyframe, the sender takes its origin for silent, and the picture stands until the next keyframe. It was traced no further, and has no expected failure.

**`migrate-in-pairs`** passed all 150, for an unknown reason.
