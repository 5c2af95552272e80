# Thin links, heavy loss and sparse streams

## The problem

Three limits broke a promise or moved viewers for nothing. Each got a scenario, and a case in a rig that plays a real edge viewer, the lab's
link and our assembler in virtual time (`internal/edge/sender/sitting_test.go`). The rig runs 30 s in about 30 ms, and showed each cause packet by packet.

Three new seeds each, alternating `e4b31b6` and `f822a3c`, with four runs at once on 7 cores:

| Scenario | Figure | Before | After |
|---|---|---|---|
| `faults/thin-links` | Violations of P6 | 200, 192, 279 | 0, 0, 0 |
| | Furthest behind live, joins aside | 1.8, 2.3, 1.8 s | 1.1, 1.1, 1.2 s, each after a stall |
| | Gaps over 3 s | 56, 26, 14 | 2, 0, 0, excused by the viewer's link |
| | Frozen, all groups | 13.0, 12.7, 11.9% | 11.7, 11.6, 11.6% |
| | Frozen, where the link is too thin | 25.4, 25.0, 23.5% | **26.3, 27.5, 26.2%** |
| `faults/heavy-loss` | Gaps over 10 s | 30, 48, 33 | 0, 0, 0 |
| | Gaps over 3 s; the longest | about 1,670; 19.5 s | 50, 42, 40; 5.5 s |
| `faults/sparse-bursts` | Moves, of 1,000 viewers | 80, 87, 82 | 1, 0, 0 |
| `last-mile` | Frozen, the worst group | 0.06, 0.10, 0.07% | 0.08, 0.08, 0.07% |

`last-mile` was 99.75% clean in two of the new runs, and 100% in the old: one viewer with jitter and reordering fell to a lower layer for a while.
In the rig that befalls the same 18 of 2,800 seeds before and after, so it is an old weakness of the estimator. It is not fixed.

## Running behind

| Cause | Change |
|---|---|
| A late viewer skipped only once a newer keyframe had come, so it fell behind for a whole group | A frame is judged by its age, its size and the link's queue. This was the rule for an overloaded edge; now that only sets a least transit |
| A joiner on a link with no room never counted as caught up | It does from its second keyframe |
| Behind a queue of 200 ms each hole was asked for, and repaired, four times. After a collapse, repairs of the old layer took the whole link for a second | A repair that is still queued is not repeated. Late ones are refused, and a keyframe of a layer that is being left is no exception |
| The queue of a collapse passed for jitter, which tripled the pace | The jitter is forgotten then |
| A collapse took two windows of queue to notice | One is enough if it also overflows |
| The pace after congestion was 1.09 times the link's rate. Once the least delay had forgotten the empty queue, it overflowed for good | 1.0 times |
| No estimate could fall below 300 kbit/s, and the least train was 9.6 kB. At 140 kbit/s there was no picture at all | 100 kbit/s, and 4.8 kB |
| After one long group, a sender that makes keyframes only when asked seemed to have a long period, so nothing was skipped | The shorter of the last two groups counts, and a layer that is being left may be skipped [if a keyframe is in sight](#a-sender-that-ignores-requests) |

**Wrong at first.** A viewer that skipped asked for a keyframe, as a mover does. A few thin links thereby raised everyone's keyframes from 46 to 59 a minute, and another
group's frozen time from 13 to 19%. Refusing late repairs also hit joiners' cached groups, and took the 1 Mbit/s group of `last-mile` from 0.07 to 0.21% frozen.

**Who goes short.** If the main picture always goes last, a link with a third of the need stops it for over a second in each group. Commit `7dcc59f` therefore sent
all frames that had waited 300 ms in the order of their age. But then every keyframe stops every picture:

| Frozen | Main picture last | By age after 300 ms | After 600 ms | **By age only above 1.5 times the link** |
|---|---|---|---|---|
| Two streams that just fill the link | 19% | 35% | 18% | 18% |
| Three that overfill it by a tenth | 29% | 46% | 40% | 27% |

The first two columns still had the surplus keyframes. At `7dcc59f`, two of four runs also had gaps of up to 4.4 s in the drain, on those two groups. We did not trace them;
they have not come back in over 30 runs since the surplus keyframes went.

**Tried and dropped.**

- Our client holds a whole keyframe behind a hole for up to 700 ms. Commit `e81f5e5` cut that to 200 ms. In the rig, late frames behind a deep queue fell from 35 to 3, and
  a link with 20% loss showed 1% fewer frames. In the lab, neither the longest gaps nor the worst delay changed.
- Refusing more repairs while any stream's keyframe waits changed nothing in the rig. It was a wrong guess at the last cause in the table.

## Nearly half of all packets lost

[Earlier](last-mile-estimator.md#nearly-half-of-all-packets-lost) we had reckoned with ten requests for a hole. Our client made three or four: it timed repairs from the first
request and averaged, so lost requests lengthened its round trip, which spaced the requests further. The estimate now falls at once and rises slowly. That does not help
a browser, so the edge also sends a keyframe's repairs twice, within the same budget. In the rig, 100 runs of four streams:

| | Gaps over 3 s | Longest |
|---|---|---|
| Neither | 718 | 14.8 s |
| Repairs twice | 231 | 7.3 s |
| Requests kept close, in a first version | 108 | 6.5 s |
| **Both** | 8 | 5.3 s |

Such a viewer still sees little but keyframes. A moving picture would take nearly three times the repair budget, which is what bounds a bad viewer's cost.

## One burst, taken for a dead edge

There were two causes. A burst on the way down can take all six packets of 600 ms, and the edge, which is sending media, saw no need of heartbeats. It now sends them when
feedback is overdue: 27 of 100 runs in the rig had such a silence, and then 1 of 1,000. But the lab still had 29 moves of 85. A burst on the way up can take 1.2 s of
sparse feedback, and the edge then falls silent on purpose. So the Go client answers those heartbeats. A page cannot, and browsers' moves were not measured.

Having the client call out after every short silence was not built: all the viewers of an edge that is briefly overloaded would do it at once. For the same reason the
heartbeats come out of the repair budget, and stop while the edge is behind or its shard in debt.

## Three regressions, found in review

| What the changes had broken | Before the fix | After | Fix |
|---|---|---|---|
| Behind a keyframe that takes the link 0.8 s, every delta was "late", though the link carried the stream. Frames of 7,200 in the rig | 120 | 7,198 | They may be as late as their keyframe while the backlog shrinks |
| A viewer that skipped as the picture came to rest counted its wait in positions, which had stopped | No wish in 60 s | A wish after 2.1 s | It counts time |
| A packet that was only overtaken passed for a quick repair. Requests for a real loss, with 30% such holes and a round trip of 100 ms | 3.3 | 1.7 | Only an RTX packet lowers the estimate at once |

## A sender that ignores requests

A layer that was being left could always be skipped, since its viewer asks for a keyframe. If the sender ignores that, the picture stood for up to a whole period.
No picture can be both moving and live then: the thinner layer's group began with pictures that the viewer has seen. We chose moving.

An edge does not know whether a sender answers, and seldom needs to. One that does answers at once, unless it has just done so. So a viewer skips only if the thinner layer's keyframe is
in hand, is due within 2.5 s, or may be waiting for the gate because the last came off the beat. If none has come after 2.5 s, it takes its group up again.

In the rig, 40 seeds of a 1 Mbit/s layer on a link that narrows:

| Sender | Link | Figure | Always skip | Only by its own layer's period | **If one is in sight** |
|---|---|---|---|---|---|
| Deaf, every 10 s | 650 kbit/s, deep queue | Gaps over 3 s; the longest | 21; 9.0 s | 0; 2.1 s | 0; 2.6 s |
| | | Furthest behind | 1.2 s | 3.4 s | **3.2 s** |
| Deaf, every 7 to 10 s | The same | Gaps over 3 s; the longest | 25; 8.0 s | 19; 5.1 s | 0; 2.5 s |
| | | Furthest behind | 1.1 s | 2.9 s | **4.9 s** |
| Deaf, every 10 s | 650 kbit/s, queue of 200 ms | Gaps over 3 s | 22 | 7 | 7 |
| | 450 kbit/s, likewise | Gaps over 3 s | 25 | 25 | **25** |
| Answers, every 10 s | The same | Frames over 1 s late | 0 | 1.8% | 0 |

With senders that make keyframes only when asked, 600 runs of the rig gave the same frames as before, to the byte. `faults/thin-links` passed on four new seeds, frozen 11.8 to 12.5% against 11.8 to 12.3%.

In the lab, 180 viewers of a deaf sender met three such links. Before, on three seeds, each stood for over 3 s and at worst 5.4 s, which the checker excuses, and 7.5 to 7.8% of all time was frozen.
Now, on two, 0 and 12 stand for that long, all behind a short queue, and 4.7 and 5.0% is frozen. But the pictures run up to 1.5 s behind, which the checker counts against P6.

**The rest is the client's.** A sharp fall overflows a short queue, and our assembler gives a hole up after 700 ms, before the repairs can cross the narrowed link. With 3 s of patience in the
rig, the longest gap at 450 kbit/s was 3.1 s for 9.2 s. We left that alone: it is also what keeps late keyframes off the screen in every other scenario.

## What remains

- A keyframe that alone takes the link over a second is that late, and so are the frames just behind it. Skipping those left a picture every 2 s, as late.
- A viewer may be sent a high layer's keyframe just before its link's collapse is known. If the next is a whole window away, its picture stands for up to 3.3 s.
- Two runs of twelve had a frame or two of a moving picture 1.05 to 1.15 s late after such a collapse, until the last cause in the table was fixed. The margin there is small.
- On 360 kbit/s under three streams that need 560, drains leave gaps of up to 4.8 s, as before: the old session and the new overflow the link together.
