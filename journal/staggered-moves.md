# A dead edge's viewers move in turn

Code: `control/frontdoor/stagger.go`, the clients' `Watchdog`, and `Endpoint.MakeWay`.

**Problem.** Two edges share a core, each behind a queue of 23,000 packets a second and 20 ms for both directions, and carry 700 thin viewers each.
One is away for 2 s. At worst 0 to 26% of all viewers had a picture, though half of them had a healthy edge.

We sampled each thread's time, the queue's drops, the TCP segments and the controller's input, four to ten times a second. There were three causes, and
each alone was enough. Runs are single, on a shared machine, and the figure is the share with a picture in the worst second, where 45% is asked.

## The core

For a second the healthy edge's shard got none of the core, at full priority. A goroutine that is locked to its thread needs another thread to hand it
its place again whenever it sleeps or is preempted, which is every 4 to 10 ms. Those threads were the lowered ones, and the restarted edge had five busy
threads that were not: it lowered them only once its *shard* was busy. Now the whole process's time counts too, and [the join queue](join-queue.md) keeps fewer threads busy.

## The path

With that mended, the queue dropped 11,000 packets in 0.75 s. A mover's request takes about 25 TCP segments, and all 700 came within a tenth of a second.
The edge could neither pace nor refuse them before they had crossed its path. It went on sending at its stated rate, since the movers had asked for a keyframe.
Its own viewers lost a third of their packets and asked for them ten times each. That used up the share of the path that repairs may have, so they waited for the next keyframe.

| Movers spread over | Requests count against the stated rate | Threads lowered | Worst second |
|---|---|---|---|
| Nothing | No | Late | 14, 6% |
| 1 s | No | Late | 22% |
| 2 s | No | Late | 29% |
| 1 s | No | From the start | 23% |
| 1 s | No | From the start, and the shard never sleeps to renew its slice | 0% |
| 1 s | No | Never, and no such sleep | 45%. Joins starved the shard, which left the path to them |
| Nothing | Yes | From the start | 4% |
| 0.5 s | Yes | From the start | 13% |
| 1 s | Yes | Late | 20% |
| 1 s | Yes | From the start | 50%, and 48% with each segment counted twice |
| 2 s | Yes | From the start | 50% |
| By place, over 1.4 s | Yes | At 40% of the process | 26 and 44%, and 48 to 50% in seven runs |
| By place and the path's room, over 2 s, most of them early | Yes | The same | 30, 35, 50% |
| The same, evenly over 2.5 s | Yes | The same | 50% in four runs, but the lab's scenario broke P5 |
| **The same, evenly over 2 s** | **Yes** | **The same** | **50 to 51% in thirteen runs** |
| That, with twice the burst of handshakes on the path | Yes | The same | 22, 47, 6% |

Half a second of delay costs these viewers nothing, and a lost packet can cost them 2 s. So media makes way. But at 0.8 s it is stale and is skipped, which is how the runs failed
that had no loss: the offers, two keyframes and the movers' starts need the path's spare packets for about 1.7 s.

Making way holds for a stated rate only:
counted against a learnt one, the requests made the path seem wider than it was.

## How long to wait

| Option | Verdict |
|---|---|
| A fixed random wait in the clients | Used for the table. A second is needed here, and every failover would pay it, also on an edge of ten viewers |
| A random wait up to a bound from the edge's count of viewers | Not built. The first viewers join an empty edge, so a third of a crowd would move in the first tenth |
| **A place in a count that wraps at the number of viewers** | Chosen. It is even for a crowd that grows and for one that turns over, and a small edge's viewers hardly wait |

The rate is 500 a second for each core of the other edges, or the joins that the edge's own path has room for, if those are fewer. The wait wraps at 2 s. With the longest
watchdog and the longest wait for a handshake, that leaves 0.2 s of P5's 5 s.

The headline's 850 movers are then spread over 0.42 s. With 1 s, their gap reached 3.9 s on a busy machine,
and with 0.6 s it was 1.8 to 2.0 s where no spread gave 1.7 to 1.8. A viewer that has not yet played does not wait, having none of its 3 s to spare.
Other clients ignore the header, and a crowd of those is the row with no spread and requests counted.

The table's last row shows how little slack there is. We tried it for `faults/full-links`, whose drain brings 100 movers in a third of a second to paths that are nearly full, and
**which fails**: 19 were refused, and the drain's gap was 2.2 s where 0.5 s is asked. With the larger burst nobody waited or was refused, but the gap was still 1.9 s. That was not traced.

The count later gave way to seat numbers, and the rate fell to 300: see [warm-heap.md](warm-heap.md#the-other-changes).

## Wrong guesses

- We expected the core to be the whole story, since it was full. Once the shard had its time, the path lost more.
- At rest the queue already dropped 100 to 500 packets in each quarter second. Every Go viewer counted the beat of its feedback from the clock's zero, so all those of a process
  reported in the same instant. Each now has its own beat, as browsers do. That ended the drops at rest, and did nothing for the worst second (the first row has a run before and one after).
- A slice of 100 µs for the lowered threads (`sched_setattr`), so that a waking one runs at once, gained nothing in three pairs of runs.

## With migration

The stagger stays, for sessions that cannot migrate. In `overload/kill-one` with `no_migration`, no bystander froze with it or without it, since offers now wait at the door.
But the dead edge's viewers had a gap p99 of 9,360 ms without it, against 4,743 ms with it (one run each). Three seeds each of `collapse-kill-one` and `narrow-backup` passed both ways.
