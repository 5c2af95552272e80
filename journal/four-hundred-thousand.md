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

**After two void runs of the final code at 400,000,** the question is whether 240,000 pass on 132 machines, each with a tenth less, and with seven children to a relay in place of eight.
When that and 200,000 had each failed by one freeze, the same question was put for 160,000 on 86 machines.

## The runs before the final code

The guests were Zen 5 on shared hosts. No machine was left out of any run.

| Run | Build | Verdict | Clean | Violations | Core-hours |
|---|---|---|---|---|---|
| Event, 8,800 on 4 machines with viewers | bfc2281e | Failed | 99.93% | P6 5 | 2 |
| Breadth, 400,000 | bfc2281e | Void: one shard lagged by 7.2 s, and gave up | 97.80% | P1 45, P2 7, P4 2,799, P5 2,833, P6 3,759, P7 129 | 51 |
| Event, 400,000 on 182 | bfc2281e | Void: five shards lagged by 312 to 402 ms | 99.91% | P4 12, P6 202. Three edges crashed | 177 |
| A thin event on 304 guests of one core | 34b33b0b | None: the fleet did not form in 60 s | | | 34 |
| Event, 52,800 on 24. On half of them the lab was 3 steps less nice | b2333b86 | Void: one shard lagged by 602 ms | 97.80% | P4 1,096 and P7 2, all on that machine | 13 |
| Breadth, 240,000, with 48 backups an edge | 42f1f5f3 with that change | **Passed** | 99.66% | None | 50 |
| Event, 47,500 on 24, seed 2, `--nice 2` | 374aa1d8 | **Passed** | 99.97% | None | 13 |

The event's 608 nodes formed a fleet in under 15 s, and it carried 2,696 Gbit/s at the first try.

### What they found in the product

| Finding | Outcome |
|---|---|
| Three of 364 edges panicked as their viewers left | [Fixed](bugs/edge-panics-as-viewers-leave.md). It was a data race |
| 201 of the event's 202 late pictures were on thin links. They came in clusters, on six machines, mostly while those were short of processor time | [Fixed](bugs/thin-link-late-after-repair.md). We had taken it for a tail of random loss |
| 408 stock viewers in breadth were never taken over, although one of their backups survived. Nearly all came from two edges whose tunnels were dropping packets | [Fixed](bugs/death-after-lost-renewals.md) |
| Breadth's busiest edge was 30% above the mean | [Backups are spread wider](spread-of-backups.md) |
| One machine said `full` for 0.3 s at the end of the surge | An edge whose time is stolen now closes only if that lasts. That this was the cause is inferred |

Apart from those 408, and 23 late pictures behind full tunnels, every violation in the first breadth run was at a viewer that ran on the lagging machine or sat on its edge.
Its host had stolen 389 core-seconds from it, against 217 at the next worst. The flaws under P1 and P2 were holes and reorderings on the wires of six of its witnesses, whose sessions had crossed
a tunnel that dropped 146,000 packets. No decoder saw one.

### What they found in the lab and the guests

**A host can take a fifth of a guest's time after its speed has been measured.** One of 24 lost 8% during the measurement and 21% in the run. It refused 291 viewers, and lagged.
The kernel charges stolen time to no process, so `speed` had ignored it. It now counts it, and reports give it for each machine. That still cannot foresee a change.

**The lab's lag peaks in rounds of keyframes,** when eight workers and six shards all want the eight cores. With 2,200 viewers its median over machines was 177 ms.

| Change | Worst lag of a machine |
|---|---|
| None, on 12 machines | 99 to 205 ms, median 149 |
| The lab 3 steps less nice than the nodes, on 11 others in the same run | 81 to 133 ms, median 100. The twelfth was the machine that lost 21% |
| No collection in the lab's heap until 115 s | Not measured by itself. Before, five of the 24 had their worst lag during a collection, the two worst among them |
| That, `--nice 2`, and 1,980 viewers | 68 to 153 ms, median 112 |

`--nice` makes the edges wait in the lab's place, so it is no easier for them. The lag runs from a pass's oldest packet to the end of that pass, which overstates the wait by up to a pass. We left that measure as it was.

**More than 256 guests cannot be used.** The fleet of 782 nodes did not form there. Its guests were full for the first 15 s, so larger ones might have done better, but a failed final run would have cost 250 core-hours.
So the event has at most about 200 machines with viewers. Putting relays on those machines too would allow 254. We did not try it, since a trunk whose machine is busy delays every edge below it.

## The final code

All these runs are of da37bc4a, with seed 1. The event's had `--measure-speed --edge-shards 3 --nice 2`. They are in the order in which they ran.

| Run | Verdict | Clean | Violations | Core-hours |
|---|---|---|---|---|
| Event, 8,080 on 4 machines with viewers | **Passed** | 99.98% | None | 2 |
| Event, 400,000 on 198 | Void: one shard lagged by 780 ms | 99.50% | P4 2,538, P6 6, P7 28. All were on that machine | 203 |
| The same, on the same machines | Void: the same shard lagged by 417 ms | 99.98% | P6 46. 0.17% left a healthy edge | 112 |
| Event, 240,000 on 132 others | Failed | 99.91% | P6 once | 115 |
| Event, 200,000 on the same | Failed | 99.99% | P6 once | 62 |
| Breadth, 400,000 | Failed | 99.10% | P5 3, P6 10 | 51 |
| Breadth, 260,000 on the same | **Passed** | 99.67% | None | 32 |
| Event, 160,000 on 86 others | **Passed** | 99.98% | None | 58 |

**One guest of 198 voided both runs of 400,000.** It measured an ordinary speed, and its host then stole 29% of its time. We repeated the run once, because a void run proves nothing and a new measurement would see that loss.
It did, and gave the guest 990 viewers in place of 2,066. But the host now stole 49%. No other guest with viewers lost over 11%, or lagged by over 216 ms. Replacing that guest would have been leaving a machine out.

**The second run would have failed without that guest too.** At 25 s, 42 pictures on two edges ran just over 1 s behind live for a moment, and viewers asked for another edge. A relay's host was stealing 1.8 of its 3 cores in that second, and its output fell by 40%.
That this relay fed those edges is inferred. In the same second [a stock client on a third edge lost its video for good](bugs/newcomer-lost-in-a-late-feed.md), which counts twice. The last two violations were the bug below.

**The runs of 240,000 and 200,000 failed on [one rare bug](bugs/stock-viewer-unheard.md),** which showed five times among the 1.4 million viewers of the event's final runs. Two of those were on their run's most troubled machine.
So the pass at 160,000 marks no limit of capacity, and another run of that size could fail. We had then used nearly all our machine time.

**Breadth at 400,000 met every threshold, and broke promises 13 times, all at stock clients.**

| Violations | Cause |
|---|---|
| P5, two | [A backup had restarted during the join](bugs/backup-restarts-during-a-join.md) |
| P5, one | Not traced |
| P6, eight freezes of 4.1 to 5.4 s | After a second death these were served [in the interim](../docs/contributing/backups.md#restarts), where no loss is repaired |
| P6, two of 3.3 and 5.9 s | In the loss burst, on an edge whose host stole 34%. Not traced |

The machines of the failing edges passed 86,000 to 132,000 packets a second, and their tunnels dropped up to 86,000 packets each. With 260,000 viewers the worst dropped 10,000.

## One machine's share

`scale/share --edge-shards 3` ran in namespaces on 8 cores of Zen 5, which also held its origins, relays and senders. Other tests ran on the machine's other cores. **The aim of ten passes in a row is missed.**

| Viewers; build | Seed | Verdict |
|---|---|---|
| 2,200; da356958 | 201 | Passed, with 99.86% clean |
| The same | 202 | Failed P4 and P7, with 3% clean. The whole machine's load average was near 290, and its host stole 0.6 of those cores |
| 2,020; da37bc4a | 301, 302, 303, 305 | Passed, with 99.60 to 100% clean |
| The same | 304 | Failed P4 157 times, from the first crash in the surge on. 74 viewers were refused, and 25% were clean. The busiest second took 7.5 cores, but so it did in a run that passed. Not traced |

A fresh profile of the lab's viewer was [as flat as before](audience-cost.md), so nothing more was tried for its cost.

## Wrong guesses

- We expected the lab's lag to be the last obstacle. Its median fell from 177 to about 120 ms, and then one host in 200 decided the verdict.
- We expected a smaller share for each machine to give a pass. 1,515 viewers a machine failed just as 1,818 did, since the number of viewers sets the odds of a rare bug.
- We took the late pictures on thin links for random loss. They came from late ticks.
