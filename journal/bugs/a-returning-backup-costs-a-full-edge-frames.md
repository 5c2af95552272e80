# A few viewers of a full edge freeze when its backup returns

State: fixed

Found by: `go test ./internal/sim -run Schedules/narrow-backup -seeds 44`

**How it showed.** An edge's stated path is full and has a queue of 20 ms. About a second after its only backup starts again, 1 to 5% of its viewers freeze for over a second.
That failed 3 of 44 seeds before calls were nudged, and 2 of the first 12 after. An earlier build failed 1 of 22.

**Cause.** It was not the backup's return, but the movers who ask again at about that time. In their rush the edge paced its packets at 1.25 times their mean, and the requests came on top of that.
When the rush ended, so did the pace, and the backlog left all at once.

**Fix.** The pace is 1.05 times the mean, and grows to 1.25 as the backlog goes from 0.2 to 0.5 s. It stays until the backlog has left.

| Pace | Failing seeds | Dropped packets |
|---|---|---|
| 1.25 times | 2 of 50 | 155 |
| 1.05 times | 2 of 50 | 67 |
| 0.9 times | 25 of 50 | 530 |
| By the backlog, and until it has left | 0 of 100 | 11 |

**Tests.** The schedule, and `TestBurstsMakeWayForARushWhereOnlyTheBitsAreStated`.
