# Some migration schedules fail a rare seed

State: open
Found by: tests, with 200 seeds of each of 31 schedules at 0e2ffa88

| Schedule | Seeds | Failure |
|---|---|---|
| `migrate-rolling-restart` | 110 | A viewer has no video for 18 s |
| `migrate-in-pairs` | 81, 101 | A gap of 1.7 s in the audio, where the limit is 1.2 s |
| `migrate-fleet-pauses` | 56, 97 | A gap in the video that is about 0.1 s over its limit |

There was no time to trace them, and none has an expected failure yet. Any change can move them to other seeds.
