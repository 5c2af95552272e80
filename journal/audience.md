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

The existing gauge of frozen viewers could flicker when a sender came back from a pause, since its deadline ran from the last frame. That was harmless in a gauge. In a counter it would have booked the whole pause as a freeze. The deadline now runs from the sender's return. I found that by reading, and no test has shown it. A test with sixteen pauses of varied length found another cause: after 3 s without video, a browser asks for a keyframe, which also counted.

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
Watch time may differ by 0.5 s for each viewer, and by 2 s more for one who failed over, since the dead edge's last round and the gap are missing.

One run of real processes had three origins, a relay, four edges and 1,000 of the lab's viewers on two broadcasts, for 80 s. An edge was killed, another was paused for 4 s, and an origin was killed and restarted.
Edges still looked ten times a second then.

| | The viewers' record | The fleet's figures | The session log |
|---|---|---|---|
| Peak | 700; 300 | 700; 300 | |
| Sessions | 753; 325 | 753; 325 | 753; 325 lines, none twice |
| Migrations | 367; 146 | | 367; 146 |
| Seconds watched | 41,456; 17,742 | 41,281; 17,673 | 41,515; 17,765 |

## Cost

These are shares of one edge's processor profile over 60 s, with 700 viewers of the Tidewater mix, 10% churn, three collectors, a session log and a scrape every 5 s. Each is one run on a busy machine.
The first edge had more threads and used 1.3 cores, and the second used 0.65.

| | Looking at the viewers | All of counting, logging, scraping and following revocations |
|---|---|---|
| Ten looks a second | 0.50% (0.40 s) | |
| Two looks a second | 0.10% (0.04 s) | 0.33% (0.13 s) |

I had guessed 0.05% for ten looks, since the control loop has just walked the viewers. The HTTP/2 loops that carry all calls between nodes took a further 0.64%, which the profile cannot split between offers and counts.
A collector's round and summary of 1,000 nodes with 20 broadcasts each take 80 ms (`BenchmarkARoundOfAThousandNodes`), without the calls.
