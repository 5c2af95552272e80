# Counting the audience

**Problem.** With four viewers on one match and two on another, `status`, the fleet's JSON and the metrics all said only "6". A throttled viewer showed as one link "too thin", with no name. Sponsors need the peak and the watch time, and those must hold through the death of an edge.

## At the edge

| Option | Verdict |
|---|---|
| Shards add to counters for each broadcast in every tick | It puts a shared cache line on the send path. Not built |
| Once a second, run a task on each viewer's shard | A mailbox entry and a closure for each viewer, and a shard that is overloaded reports nothing. Kept only for look-ups, which need the link's state |
| The control loop reads a few atomics of each viewer | Chosen. A shard stores one time when it chooses layers, about seven times a second, and the layer when that changes |

`frozenAt` was already a deadline, so a viewer whom its shard neglects still counts as frozen.
The reason for a layer is worked out only when somebody asks, from the same `choices` that `plan` uses.

The existing gauge of frozen viewers could flicker when a sender came back from a pause, since its deadline ran from the last frame. That was harmless in a gauge. In a counter it would have booked the whole pause as a freeze. The deadline now runs from the sender's return.

## Over the fleet

| Option | Verdict |
|---|---|
| Sum the nodes' reports when somebody asks, as for all other figures | A dead edge takes its watch time with it. The sum of the edges' peaks counts every viewer who failed over twice. Nothing is known of the time when nobody looked |
| Each edge keeps a history by the wall clock, and the asker sums those | It needs clocks in step, and the peak still falls when an edge dies |
| Edges push differences to a keeper | A lost reply counts twice or not at all, unless each difference is numbered and acknowledged |
| A few nodes poll cumulative counters | Chosen. A reading replaces the one before, so calls can fail or repeat. One round is one moment, with no clocks to compare |

I first meant the voters to collect. A fleet that names one seed has one voter, and loses its figures with that node, although its second origin goes on. Origins need no flag, and without an origin there is no audience.

A collector keeps one share for each node: the counters of its present epoch, and the sum of earlier ones. So memory follows the number of nodes and not of restarts.
Merging takes the larger of each counter. A property test showed that this is a lower bound, and is not exact if two collectors each missed a different life of one node between two merges: 36 sessions of 40 in that test.
Keeping every epoch would be exact, but has no bound for a channel that never ends. Merges are a minute apart, so I left it.

The peak takes the lesser of two successive rounds. An edge that wakes from a pause, or a viewer who has a session at two edges, could otherwise raise it for good.

The chart at first used that lesser figure too. A screenshot of a real fleet showed the audience fall to zero at an origin's restart, since its first round had none before it. No test had looked at the trend.
A point is now the round's own figure, capped by the peak, and a step is longer than a round, so that merging covers the points of a collector that was cut off.

## One line for each session

The session's history rides in the state that its backup gets with each lease. The edge at which it ends writes the line. Writing a line at each edge would have been simpler, but a killed edge writes none.
A backup that inherits a session and cannot seat it writes the line too. The ID in a line is a hash, because a session's own ID lets its reader end it.

## What the tests show

`counts-through-failovers` in the simulation kills, pauses, cuts or drains an edge, and then restarts both origins in turn. Viewers, peak, sessions, lines and migrations must equal the viewers' records exactly.
Watch time may differ by 2 s for each viewer who failed over, since the dead edge's last round and the gap are missing.
