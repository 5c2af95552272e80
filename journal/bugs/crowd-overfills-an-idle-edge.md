# A sudden crowd overfilled the processor of a lightly loaded edge

Ids: none; N60 of f187c207

State: partly fixed

Found by: seed 3 of the simulation's `handshake-rush`

**How it showed.** An edge with 2 viewers seated 25 within 0.2 s, and sent 11 away 2 s later. An earlier viewer's video froze for 1.1 s in the first keyframe's round.

**Causes.** Both made a viewer seem cheaper than it was.

1. Between 5% and 20% of a core, a shard's time is discounted, since much of it goes on waking up. That keeps an idle edge from lowering layers. But the room for newcomers was worked out from the same
   price, here about half the true one, and a crowd takes all its room between two samples. The room now goes by the thread's whole time. Time that other programs take is still discounted, so a busy host refuses nobody for it.
2. A joiner counts as up to three viewers from the moment it connects, while a late shard has yet to do its work. So the price fell by a quarter just after the edge had filled, and the room rose from 23 to 27.
   Now a crowd that has taken all the room gets no more until it has been there for a group.

| 100 seeds of `handshake-rush` | Sent viewers away | An earlier viewer froze for over 1 s | Broke P4 |
|---|---|---|---|
| 0f49a61 | 35 | 2 | 0 |
| Before | 37 | 4 | 1 |
| The first change alone | 25 | 1 | 0 |
| The second alone | 20 | 3 | 0 |
| Both | 3 | 0 | 1 |

**Too cautious at first.** Applied to every edge, this refused viewers with room to spare in 30 of 100 seeds of `fill`, and 120 of 300 in the model of a node that has senders too.
So it holds only once some viewer has been there for a group, and the first change only where senders take under 5% of the shard.
On real processes, 552 viewers who came in one second to an edge with 48 were all admitted, before and after (one run each).

**Later.** In seed 54, three of 3,000 were granted a session and got no picture, because the edge still overfilled. [one-wait.md](../one-wait.md#a-core-with-no-rest) has the three causes. No seed of 430 now breaks P4.

**Open.** In 2 of those seeds an earlier viewer froze for over 1 s. In the one that we read it was 1.2 s, as 3,000 connections came at once to a combined node, which is ten times what a door promises to answer.
Under 5% of a core there is no price, and only the seats and the path bound a crowd.

**Tests.** `TestANearlyIdleEdgeOffersACrowdNoMoreThanItCarries` and `TestACrowdGetsNoMoreRoomUntilItHasBeenMeasured` in `edge/overload`. In `TestKnownIssues` of `internal/sim`, `a-swamped-door-freezes-a-viewer` is expected to fail. It has [a schedule of its own](../steady-seeds.md#searches-for-known-issues), in which a few seeds also start newcomers late.
