# The event and the breadth test at 400,000 viewers, with backups

**The questions.**

1. Does `scale/breadth` pass as it ships, with 400,000 viewers on 80 edges?
2. Does `scale/event` pass with 400,000 viewers and 2.6 Tbit/s? If not, which is the largest size that does, and what is the bottleneck?

**Why fewer machines cannot answer them.** [A guest of 8 cores carries 2,200 viewers of the mix](sizing-the-event.md), so the event needs 182 of them, and 60 relays to feed them through the tunnel.
No more than 52 nodes of this code have run together, and the event has 608. Only the full size shows whether they form one fleet, whether 182 front doors share the edges' credit,
how evenly 80 edges fill, and which faults are too rare to show among 8,800 viewers.

**The plan.** A pilot on eight machines checks the build and the command. Each scenario then runs once, so that what it finds can be fixed, and again on the final code.

**A third question,** after the first runs. Five of the event's 182 machines lagged too far, so the final run should have 239, which with the relays makes 304 guests. Beyond 256, the guests' network delays
a packet to a peer that has been idle for half a minute. Do gossip, arbiters and a relay's failover bear that? 304 guests of one core, with a thin stream, answer it for a seventh of the final run's cost.

**A fourth question.** What makes the lab's worst lag on a guest: its collector, or its share of the cores during a round of keyframes? And do the fixes for thin links and takeovers hold on real processes?
The lag differs threefold between guests, so this needs two dozen of them.

**A fifth question.** Breadth misses its limit on imbalance because an edge of three shards has only twelve backups. Do 48 meet it, and what do they cost? That needs all 80 edges, though not all their viewers.

A second pilot of that size then checks the changes to the lab, before the final run depends on them.
