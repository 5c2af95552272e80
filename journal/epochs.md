# Which publication is the newest

**Problem.** A sender that moves between origins makes a new publication each time. Origins may be paused, cut off or
wrong about the time, and viewers must never go backwards.

| Considered and dropped | Why |
|---|---|
| Agreeing on epochs by consensus | With two origins, the loss of either would stop all publishing |
| Ordering by position alone, with an origin rising above a silent rival | A woken origin's buffered keyframe can lie above its successor's newer frames, and two origins that cannot hear each other overtake each other for ever |
| The highest epoch simply wins | A cut-off origin with a fast clock holds the highest epoch for a publication that is already dead. With that rule put back, `TestDeadPublicationSurfaces` and the random schedules both show edges going back in time |

**Decision.** Epochs order publications, and ages veto. Every offer says how long ago the publication started and
how old its newest frame is, which needs no common clock. A node takes a higher epoch only if it started after the one in hand, or
has clearly newer frames. It reports the epoch upward either way, so the live sender's origin closes its session, and the sender comes
back above everything. Edges also drop frames at or below the last position of an earlier publication.

The start time is in the rule because "has newer frames" alone would hold up a still picture, whose one frame may be older than its rival's last.

**An origin that only its senders can reach** never hears of a rival, and would keep them. It now sends them away when it loses
all of several children at once. The wait began at 2 s, which made a gap of 2.8 to 3.1 s in virtual time, and a run on real processes
showed it too. It is now 1.25 s after the silence, just over what an edge needs to dial in from 150 ms away. The rule can misfire: if every relay and edge
dies at once, a sender that does not reconnect is lost.

What epochs leave open is settled at the edge: see [keeping-order.md](keeping-order.md).

## Testing the simulation

The first 20,000 random schedules passed, which proved little: with four faults put into the tree on purpose, 2,000 schedules caught none.
All layers had their keyframes together, and senders seldom met a cold origin with a wrong clock. With staggered keyframes and
a fault that sends a sender astray, all four are caught:

| Fault put in | A seed that caught it |
|---|---|
| Any higher epoch is taken | 11 |
| No floor at the last publication's position | 16 |
| Chains are not reset after a skip | 24 |
| A position far ahead does not supersede | 1,389 |

One early failure was the model's own: its origin told the gate of no packets while it waited for a keyframe, so the gate thought
the sender silent. The model was corrected, and its limits left as they were.
