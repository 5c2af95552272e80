# The collapse with 400,000 viewers

**Problem.** `scale/breadth` has 400,000 viewers on 80 edges. 46529776 left 0.5% of them clean, where 1483a7da had 96%. The causes that were traced are second backups on 24 edges, late calls that stopped healthy edges, busy edges that were emptied, withheld keyframes, and a crowd that asked again at the tree's doors.

## The question, written before the run

Does breadth still collapse once backups are spread, failed pacts rest, the term follows the risk, moves share one budget, and crowds back off? What is then left, by kind?

One machine holds 2% of that audience, and the collapse began only when real edges were short of processor time at 5,000 viewers each. So this needs 80 machines with an edge each, which is the smallest fleet on which it was seen.
The build runs once, with seed 1 and the scenario unchanged. `spillway-lab fit` leaves out machines that lose over 5%, and none is left out afterwards.

## The answer

**It no longer collapses, and it does not pass.** The machines were of processor family 25. `fit` left out 29 of 115, so the run had 340,000 viewers on 68 edges. Eight shards lagged, one of them by 2.4 s, so the run is void. It is one run, and no other build ran on these machines.
The build was bc1426e7 with the two commits that put renewals first and that end groups by chance. The first two columns are earlier single runs on faster machines, of family 26.

| | 1483a7da | 46529776 | This run |
|---|---|---|---|
| Viewers | 400,000 | 400,000 | 340,000 |
| Clean | 96.07% | 0.50% | 91.78% |
| Refused | 0 | 244,709 | 0 |
| Moves from edges that no fault struck | 5,450 | 298,192 | 900 |
| Most offers in a second, after the last arrival | | 550,252 | 1,340 |
| The most sessions that one edge backed up, over the mean | 1.05 | About 2.4 | 1.28 |
| Keyframe requests at the senders | 72 | 157 | 29 |
| Gap when an edge dies, p99 (limit 2.5 s) | 1.9 s | 54.4 s | 3.09 s |
| Gap when the origin dies, p99 | | 2.34 s | 1.80 s |
| First frame in the surge, p99 (limit 1 s) | | 36.4 s | 1.23 s |
| Violations of P1; P2 | 1,410; 0 | 37,154; 24 | 32; 0 |
| Violations of P4; P5; P6; P7 | | | 92; 227; 4,572; 66 |

Every flaw now has its kind: 4 holes, 27 broken chains and 1 damaged frame, all on witnesses' wires. None was at a decoder, and none was a repeat or a reused index. The first three follow one hole of four packets. Whether the network or an edge lost those is not shown.

### What is left

25,458 viewers were not clean because they froze.

| Viewers | What happened | Whose doing |
|---|---|---|
| 9,112 | They froze within one session, at three edges or on the machine of one of those. Two of those machines lost up to 5.6 and 3.4 of their 8 cores to their hosts. All 2,758 spells of running over 3 s late were on the first, which also dropped 51,000 packets | Mostly the hosts'. The third edge was not traced |
| 8,707 | They had one gap when their edge failed, and a second of just over 1 s when the origin died. The new sender's keyframe left at 121.4 s, and most pictures came at 121.9 to 122.3 s | Ours |
| About 4,600 | They froze within one session at other edges, most of them in the loss burst or after a migration | Not traced |
| 262 | They had no video for the rest of the run. About 160 were of the eight edges that fell silent, and 69 of one edge that no fault had struck | Ours |

The rows overlap a little, and do not cover everybody. No change was run by itself at this size. The records of the bugs give what each gained in the simulation.

## A second question, written before its run

The first run had 340,000 viewers, and the pacts have changed since: an owner goes on when the winner of its pact lacks the session, and a new sender is told once for each pact. Does 81286ced hold with all 400,000, and have the origin's gap and the viewers who stayed dark shrunk? It runs once, with seed 1, under the same rules.

### The answer

**It holds with 400,000, and is 97.49% clean where 99% is needed.** The machines were again of family 25, but quieter: `fit` left out 4 of 131. Five shards lagged by 325 to 433 ms, so this run is void too. The hosts differed, so the two runs do not show what the changes gained.

| | The first run | 81286ced | Limit |
|---|---|---|---|
| Viewers; edges | 340,000; 68 | 400,000; 80 | |
| Clean | 91.78% | 97.49% | 99% |
| Not clean: froze; low bitrate; others | 25,458; 2,415; 60 | 7,419; 2,615; 23 | |
| Refused | 0 | 0 | |
| Viewers who left a healthy edge | 0.50% | 0.55% | 0.1% |
| Most offers in a second, after the last arrival | 1,340 | 1,729 | |
| The most sessions that one edge backed up, over the mean | 1.28 | 1.20 | 1.5 |
| Keyframe requests at the senders | 29 | 23 | 60 |
| Gap when an edge dies, p99 | 3.09 s | 3.03 s | 2.5 s |
| Gap when the origin dies, p99 | 1.80 s | 1.17 s | |
| Gaps of over 1 s at the origin's death | 83,133 | 11,684 | |
| First frame in the surge, p99 | 1.23 s | 0.90 s | 1 s |
| Violations of P1; P2 | 32; 0 | 118; 0 | |
| Violations of P4; P5; P6; P7 | 92; 227; 4,572; 66 | 0; 20; 4; 5 | |

The flaws were 7 holes, 109 broken chains and 2 damaged frames, all on witnesses' wires. Again none was at a decoder, and none was a repeat or a reused index. The judge cannot yet tell a network's loss from an edge's, so they count as the edges'.

What stands between this and a pass:

- **A dead edge's viewers wait too long.** The p99 of 3.0 s is against 1.9 s in 1483a7da. That was not traced in these records. The simulation later showed gaps of that length, when [one backup asked for a keyframe too early for another](bugs/backups-miss-a-movers-keyframe.md).
- **3,125 viewers froze within one session,** on many edges, and 2,123 had a second gap at the origin's death.
- **2,615 had too low a bitrate,** and 0.55% left a healthy edge. Neither was traced.
- **212 had no video for the rest of the run.** The judge excuses 192 that no surviving backup covered. The other 20 break P5.

## A third question, written before its run

Movers now get their keyframe sooner in the simulation. Is a dead edge's gap within its limit with 14ed9b3f? Why do viewers freeze within a session, get too low a bitrate, or leave a healthy edge? The last run's records were not kept, and its causes need 80 real edges with 5,000 viewers each.
The run also gives what an idle edge and a join cost before the work on speed. It runs once, with seed 1, under the same rules, and the nodes of four machines are profiled.

### The answer

**It is 97.27% clean, and void for one lab that lagged by 618 ms.** The machines were Zen 4, and `fit` left out 2 of 102. Hosts stole 5 to 8% of the machines' time. The gap at an edge's death was 2.65 s at p99, and at the origin's 0.90 s. 0.30% left a healthy edge.
P1 broke 19 times, on the wires of witnesses whose packets crossed the network. P6 broke 735 times, P7 twice, and P4 and P5 once each. The run took 56 core-hours.

| Viewers, of 10,913 that were not clean | What happened | Whose doing |
|---|---|---|
| 3,746 | They fell to a lower layer in the loss burst, and stayed there for 20 to 40 s | Ours |
| About 2,500 | They were on two of the 13 edges that failed. Each gap was over 1 s, since those edges had the long term | The term's price |
| About 1,800 | They froze for just over 1 s in the loss burst, on all edges alike | Ours, in part |
| About 1,100 | They had a gap of over 1 s at the origin's death, mostly after one at an edge's | Ours |
| About 1,100 | They froze as the surge ended at one edge on a slow machine | The machine's |
| About 700 | Their edge's machine passed 70,000 packets a second or more, which is about what its network can | The machine's |

The rows overlap a little. Of the 1,487 moves from healthy edges, about 650 were from one edge whose host took 3.5 of its 8 cores for 3 s.

| Phase | Viewers who waited | Their wait: median; p99 | Machines through: half; 90%; last | Edges | The lab | Others | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| 85% join in 60 s | 339,873 | 203; 331 ms | 60.23; 60.27; 60.35 s | 11% | 8% | 12% | 5% | 63% |
| 15% join in 10 s | 59,875 | 245; 783 ms | 10.35; 10.65 s; never | 19% | 13% | 16% | 7% | 45% |
| Two edges are killed | 8,533 | 2.53; 2.75 s | 2.78; 2.79; 2.79 s | 4% | 9% | 18% | 7% | 61% |
| Two edges restart | 9,179 | 1.50; 1.76 s | 2.01; 2.09; 2.09 s | 13% | 11% | 21% | 9% | 45% |
| 10 s of loss and keyframe requests | 114,398 | 0.57; 1.09 s | 10.30; 10.70; 11.80 s | 17% | 14% | 13% | 7% | 49% |
| Eight edges fall silent | 41,862 | 1.49; 2.11 s | 2.10 s; never; never | 10% | 11% | 17% | 7% | 55% |
| The active origin dies | 399,806 | 663; 903 ms | 0.93; 5.68; 7.01 s | 18% | 13% | 15% | 8% | 45% |

A machine is never through if one stock player stays dark. Here 173 had lost their edge together with both backups.

From 2 to 6 s an edge took 0.52 cores, and its machine passed 11,900 packets a second. A join cost its edge 2.4 ms and its door 2.2. The first is the fall in the edges' time when the joins stop at 60 s, and the second is the doors' time from 10 to 58 s, less what they take with no offers.

[False bottlenecks](bugs/bursts-pass-for-a-shared-link.md), [a burst behind a keyframe](bugs/burst-behind-a-keyframe.md) and [the waits in a failover](waits-in-a-failover.md) have since been worked on. Breadth has not run with those changes.
