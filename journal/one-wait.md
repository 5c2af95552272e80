# One place where an offer waits

Code: `placement/line.go`, `admission/window.go`, `edge/watch.go`, `frontdoor/session_pace.go`. This continues [join-credits.md](join-credits.md), and replaces the forecast and the classes of [join-queue.md](join-queue.md).

## The problem

An offer could wait in five places, and each had a limit of its own: 2 s as a new connection, 0.3 s at a door that was behind, 0.2 s for credit, 1.6 s in the edge's line and 1.2 s in the join queue.
Their sum was far over the 3 s of P4. The join queue refused by a forecast, which was four times too short at the start of a rush. A door could not tell an edge that held its offer from one that had died, so it polled.

## The design

An offer waits in its door's line for the chosen edge. It leaves that line at the latest 1.6 s after it reached the machine, and its search ends at 2.5 s. Both limits count from that one moment.

| The edge is short of | How the door learns of it |
|---|---|
| Its path | The token bucket in each reply's credit, as before |
| Processor time | A window of offers in the same credit. Handshakes go before all later offers, so the edge grants only as fast as it completes, with no forecast. The window shrinks until an offer's turn comes within 0.1 s |
| Room that may come soon | A refusal with a `Hold`, which says how many may wait and when the control loop next runs. The door tries one offer then, and two more for each grant |

Three short waits remain outside the line, and the search's limit covers them all.

- An offer may wait up to 0.2 s for its turn on the edge's processor. It then goes back to its place in the line.
- A new connection waits in `intake` before its TLS handshake. Nothing can be said to it yet, so that wait cannot move. Over plain HTTP it counts against the deadline. Over TLS it does not, and beyond 300 connections a second and core P4 rests on the client's `door-busy`.
- An edge that must first fetch a stream, or an origin that has just restarted alone, holds an offer for that (`node/doubt.go`). A `Hold` would also stop the offers for other streams.

| Option | Verdict |
|---|---|
| Keep the edge's line, and pass the deadline along | Not built. It costs fewer calls, but the door must still poll an edge that is silent, and cannot move a waiting offer to another edge |
| One line for all edges at a door | Not built. Each offer sees its own sample of a large fleet, so every reply would have to be matched against every waiter |
| Admit by counting unfinished handshakes at their measured cost | Not built. The measurement is what is wrong when a rush begins, and a grant cannot be taken back |
| **A line for each edge at each door** | Built |

The join queue no longer knows newcomers from viewers who are failing over. The door puts the latter first, since a reason keeps P4 and does not keep P5. With migration, few viewers fail over by a new offer.

## What each change gained

| Change | Before | After |
|---|---|---|
| The line and the window: viewers seated 7 s into seed 9 of `newcomer-rush` | 614 | 759 |
| The same: failing seeds of `newcomer-rush` | 1 of 40 | 0 of 150 |
| The same: `collapse-kill-one`, and frames lost in `surge-processor` | Known issues | Not seen in 30 and 400 seeds |
| The same, in `overload/all-edges-killed` on three busy cores: the last viewers were admitted | Over 8 s after the restart | About 6 s after it. The lab lagged in both runs |
| Opening the window by one for each full window while handshakes queue: calls for 990 joins in a model | 1,150 to 1,490 | Under 1,340 in 12 runs |
| `turn=1`, and turns that allow for those who never return: failing seeds of `idle-flood` | A known issue | 0 of 6 kept a newcomer waiting |
| Pacing requests about sessions: viewers who froze in 4 seeds of `session-flood` | 161 | 0 |
| The three rules under "A core with no rest": failing seeds of `fallback-handshake-rush` | 5 of 300 | 1 of 230 |

## Turns

A flood of offers that never connect took all the credit, and pushed everybody's turn to 6 s. Giving an unused credit back would not help, since the call has used the path.
Our clients now say `turn=1` when they come back. Such offers go first, and a door that sees under half of its turns used gives the next ones closer together.
The parameter is not signed: a flood that copies it is on equal terms with viewers, as it was before. A lasting crowd of stock clients looks like such a flood, and is told shorter waits than it will have. A refusal with a turn also costs the client none of its six prompt offers.

## Requests about sessions

A door paces them for each edge, by the size that the edge gives in gossip. A plain limit would let a flood starve the renewals of real viewers' tokens.
So a session's ID ends in a tag made with the fleet's secret. Tagged requests wait for their turn, eight at most for one session, and others get only what is spare. They are not refused outright, since a session can outlive its secret.

## A core with no rest

`handshake-rush` still failed 5 seeds of 300, because the edge seated up to 49 viewers where 24 fitted. A log of the controller showed the first cause, and the code the other two. They were mended together.

1. A shard with no rest sends more with each tick, so the price of a viewer halved. An edge that has filled now gets no more room while its shard is 91% busy.
2. The edge's own delay could make reservations look overdue, so that it took a crowd for a flood and gave provisional grants.
3. A provisional newcomer was seated within the room for viewers who fail over.

## What could not be deleted

`PassOn`, `AwaitPassOn`, the edge's line, the forecast, the classes, the door's two times to answer and the polling of an edge that holds an offer are gone. The code did not shrink: the door's line, the window, the turns and the pace of
session requests are about 135 lines longer than all that. We switched the remaining candidates off in turn.

| Without | Result |
|---|---|
| `verdict.go` | 1,000 offers at a full fleet of 100 edges cost 4,100 to 4,500 calls, against 620. Credits bound each edge's share, and not the door's total |
| `Yield` | 15 viewers froze in 1 of 3 seeds of `collapse-goodbyes`, against none |
| `MakeWay` | No difference: 3 of 20 seeds fail either way, when `stated-crowd` and `stated-death` have combined nodes. But the simulation's TCP sends no acknowledgements, and it was not tried on real processes. [A later trial](estimator-rules.md) showed that it is needed |
| `Pause` | `sudden-kickoff` fails 4 seeds of 12, against 3. That is too few to decide by |
| The limit in `rush.go` | No difference in 6 seeds, which is also too few. `shaper.go` was not tried |

All but the first are there for edges that are also front doors, whose path a request has taken before any credit can stop it.

## Wrong guesses

- **That an offer's rank can be worked out again when it comes back from the edge.** A viewer's own second copy then made its first a repeat, and a flood took every seat from stock viewers.
- **That an offer with no place in line can be given the last refusal.** That was up to 0.1 s old, and said `busy` of an edge that had just become full. It now waits for the next answer.
- **That the rate of a saturated processor is the rate for turns.** It is measured while refusals take a share, and the edge was then a quarter idle. Turns are now given half as fast again.
- **That a prior belief in viewers' return would do.** A flood's turns lie seconds ahead, so little evidence came, and turns stayed at 15 s.

## What is left

- About one seed of `handshake-rush` in 200 freezes an earlier viewer for just over 1 s ([crowd-overfills-an-idle-edge.md](bugs/crowd-overfills-an-idle-edge.md)).
- A client sends a second copy of an offer after 0.45 s, also while a door holds the first on purpose. On a small, unstated path those copies can double the requests, and `tight-kickoff` fails 5 seeds of 120.
  It failed 7 before held offers left the door a millisecond apart, which is no proof of a gain, and 1 of 40 with the edge's line.
  An informational response could stop the Go client's copies, but a browser's `fetch` does not show one.
- Offers are granted until their first handshakes arrive. If all of a rush is far away, the handshakes can queue for several round trips.
