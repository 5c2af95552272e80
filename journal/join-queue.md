# One queue for all join work

Code: `internal/control/admission`. It replaces the budget of [door-budget.md](door-budget.md) and the shards' [handshake queues](handshake-queue.md).

Its forecast and its two classes were later [replaced by credits](one-wait.md).

**Problem.** The budget booked each step at an estimated cost, in four leaky buckets, against the time that it believed to be spare. Two edges on one core each booked
all of it. A cost that was wrong let work pile up in Go's run queue, where nobody could order or refuse it. In the headline, a survivor's 210 movers
took 2.7 to 3.9 s to connect on a busy machine, and newcomers who came 2 s after the kill waited 1.4 s behind them, since movers yielded for only a second.

## The design

A new connection, a TLS hello, an offer and each DTLS flight wait for a *turn*, and each core has one turn at a time. Nothing is booked. The queue measures the time from
one turn to the next while some wait, and refuses a join whose wait would be too long at that pace. So a slow core, a shared one and an RSA key all look the same to it.

| Rule | Why |
|---|---|
| Newcomers pass movers' flights for 1.2 s, and their offers for 0.1 s | Movers have a picture up. But an offer that waits is sent again, and answering one takes a quarter of what a flight does |
| A newcomer is refused at 0.6 s, a mover at 1.2 s | A client with an answer counts on a picture within 1.6 s |
| Connections and joins share the time equally | Either flood would shut the other out |
| While a shard is over 10 ms late, a turn is paid for with five times its length | See below |
| A turn begins behind whatever Go has ready to run | Reading and writing HTTP takes no turn, and must slow the queue too |
| Senders take no turn but their connection's | They are few, and have a limit of their own |

## Designs for keeping joins off the media's time

The headline, shortened to 34 s, ran twice at once on one 32-core guest, which left its edges short of processor time: every run refused newcomers and failed.
So this compares the designs in overload. There are three runs of each, alternating. Times are p99s in ms.

| Design | Clean, % | Delay | Gap | Starts that broke P4 |
|---|---|---|---|---|
| **The queue rests while media is late; other threads 10 nicer** | 88, 86, 95 | 287, 291, 315 | 4,418, 3,770, 4,083 | 75, 0, 6 |
| Joins on threads of their own, 19 nicer from the start; no rests (7cb3344) | 85, 84, 96 | 205, 303, 243 | 7,998, 6,092, 4,340 | 626, 547, 82; the first also broke P5 |
| Rests alone, with threads of one priority | 83, 81, 82 | 427, 395, 367 | 2,923, 2,454, 2,584 | 160, 216, 0 |
| Neither | 81, 82, 78 | 395, 383, 435 | 1,713, 1,696, 1,744 | 168, 0, 0; the last broke P6 |

The kernel protects media best, and promises joins nothing: movers then wait until promises break. The chosen design lies between. Rests alone gained no delay
over "neither", and cost 0.9 s of gap. So they may not be earning their place: 10 nicer without them was not run, and [proved worse later](warm-heap.md#what-failed-and-wrong-guesses).
A door in a process of its own was [measured earlier](door-budget.md#three-designs), and behaves like the second row.

## What it gained

Single runs of the shortened headline on 12 cores of a shared machine, whose speed swings by a third from minute to minute.

| | Budget | Queue, first form |
|---|---|---|
| Movers connected, p99 for each survivor, after the kill | 2.7 to 3.7 s | 1.4 to 1.8 s |
| Newcomers' first frame in the surge, p99 | Over 1.4 s | 515 ms |
| Delay p99 | 173 ms | 71 ms |

| Case | Before | After |
|---|---|---|
| `newcomer-flood` in the simulation | Failed, and was left out of CI | 4 seeds of 4 pass |
| `overload/all-edges-killed` | P4 broke 252 times | 14 to 248 times in six runs. The cases that we read had spent their 3 s pausing between dead doors. With that mended in the clients, one run, which passed |
| `overload/kill-one` | 3.4% of bystanders froze | Passes; see [staggered-moves.md](staggered-moves.md) |
| `overload/https-10x` | Void | Two runs of seven passed. In five the lab lagged, and in two of those P4 broke for late comers. Earlier viewers stayed clean |

The queue with its wiring is about as long as what it replaced, some 450 lines, so the aim of half the size was missed here too.

## Where a first frame goes

At light load, with a round trip of 40 ms: 42 ms to the answer, 140 for ICE and DTLS, and then nothing for one stream or up to 105 for four. Four keyframes are 36 kB, and leave at the
[opening pace](last-mile-estimator.md). A viewer who tries the dead door first adds 120 ms, for a second connection and its preflight. That makes 410 ms, which is why the p99 is 430 with no load
at all, and those viewers have 90 ms to spare. Another 5 to 7 of the 20 who may be slow were answered by the dying edge.

## Wrong guesses

- A rest of 2 ms after each turn seemed gentle. Each is a wake-up of a lowered thread, which waits for the shard's slice, so a keyframe's round passed 20 turns in 100 ms with 4 ms of work.
  Newcomers waited 200 ms, and the queue took itself for full. Turns that are due now run up a debt of 100 ms first, and the pace is a mean over 2 s.
- One turn for each connection gave connections one turn in two however cheap they were. In the simulation the door then fell behind, and its viewers sent four offers each. A turn takes eight.
- Movers could first wait 2 s. After a restart of all edges that broke P4 134 times, where 1.2 s broke it 10 times.
- Refusing newcomers by the age of the oldest mover refused three in a healthy run, for one mover's repeated flight.

## Still missed

Both cases are the controller's, not the queue's. An edge admits until its prices say 88 to 91% of a core, and a refusal is true only from 90%. On these guests the same load cost
from 55 to 68% within seconds, so an edge fills at its cheapest moment and cannot give the seats back.

| Case | Seen |
|---|---|
| `overload/processor-10x` | On an idle guest, three runs of six passed. The others seated 241 to 258 and sent 18 to 25 away again; those that passed seated 208 to 233. Earlier viewers always stayed clean, and no promise broke |
| `faults/overload-processor`, 3,000 viewers | 98, 97 and 95% of the earlier viewers were clean, where 99% is asked. On a shared machine one run passed, and in one the edge's cost rose by two fifths and none was clean |

A lasting margin of a fifth on the price of lowered newcomers made the second far worse: 68, 68 and 55%, with false refusals. We did not find out why.

In the simulation's `collapse-kill-one`, whose joins cost three times the measured, 1 to 3% of the viewers are back after more than 5 s. In the case that we read, the join itself took 3 s.
