# The event with 400,000 viewers

[The last table of the event](where-the-time-goes.md) is of a run that a bug marked from 76 s on, and the fleet's pacts, moves and keyframe requests have all changed since.

## The questions, written before the first run

1. Does `scale/event` pass with 400,000 viewers on 14ed9b3f?
2. Where does its time go: how long does each phase take on half, 90% and all of the machines, and what do they do meanwhile?
3. What do an edge and a door spend their time on when they know about 360 edges?

One machine holds 2% of that audience and has no slowest machine, and loads are old only beyond 128 edges. A pilot on seven machines checks the commands first.
The run has 256 machines, which is the most that their network joins well: 2 for origins, 50 of 2 cores for relays, and 204 of 8 cores. `spillway-lab fit` leaves out those that lose over 5%, and none is left out afterwards.
Each of the large ones gets two edges, a door and as many viewers as the pilot shows that it can carry. The build runs once, with seed 1 and the scenario unchanged. The nodes of four machines are profiled throughout.

## The pilot

The machines were of processor family 25. Three of 8 cores each had 2,200 viewers, which is what 400,000 would need. The run was void, since one lab lagged by 398 ms, and 62% were clean. Those machines peaked at 6.5 to 6.8 cores, of which the lab's viewers took more than the edges.
So **these machines cannot carry 400,000 validly.** The large run gets 1,860 viewers for each machine, which 0.7.0 once carried in a valid run. That is 379,000 if `fit` leaves none out.

## The first run

`fit` left out six large machines, which lost 5.7, 7.6, 7.9, 8.2, 17.7 and 24.9%. So the run had 368,280 viewers on 396 edges, 198 doors and 50 relays, which is 92% of the full size. The processors were of family 25 with AVX-512, which makes them Zen 4. The hosts stole 1% of the machines' time in all, and one took 44% of its machine for a second.

**The run is void, since 16 labs lagged by 302 to 511 ms, and it failed.** 99.07% were clean. It missed one threshold: the gap at an edge's death was 3.2 s at p99, against 2.5. P1 to P3 held over 4,061 million frames. P4 broke 1,332 times, P7 96 times, and P5 and P6 once each.

A live event has a cost and not a duration. With all seated, from 72 to 76 s, the edges took **404 cores. The limit is 182,** so they took 2.2 times that. The limit is the benchmark's floor on Zen 3, which only seals, sends and reads feedback: 493 µs for a viewer's second, times the audience.

The table is from `spillway-lab check --phases`. Its columns, and how its limits are counted, are [as before](where-the-time-goes.md#the-table). No machine spent a measurable time on its disk.

| Phase | Viewers who waited | Their wait: median; p99 | Its limit | Machines through: half; 90%; last | Computing | Sending | The lab's viewers | Others | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| 85% join in 60 s | 312,920 | 237; 319 ms | 160 ms | 60.22; 60.27; 64.37 s | 7% | 11% | 17% | 5% | 1% | 58% |
| 15% join in 10 s | 55,130 | 249; 391 ms | 160 ms | 10.22; 10.27 s; never | 11% | 17% | 31% | 5% | 1% | 35% |
| Two edges are killed | 1,609 | 1.63; 1.71 s | 0.1 s | 1.71; 1.71; 1.71 s | 7% | 9% | 21% | 7% | 1% | 56% |
| Two edges restart | 1,689 | 1.70; 3.30 s | 0.1 s | 1.79; 3.34; 3.34 s | 12% | 13% | 25% | 8% | 2% | 40% |
| 8 s of loss and keyframe requests | 34,817 | 0.37; 1.18 s | 40 ms | 8.11; 8.65; 9.47 s | 12% | 15% | 34% | 4% | 1% | 33% |
| 6 s of loss into all edges | 4,066 | 0.36; 1.52 s | 2 ms | 4.82; 6.12; 7.25 s | 11% | 15% | 33% | 4% | 1% | 36% |
| An edge is paused | 931 | 1.65; 1.73 s | 0.1 s | 1.75; 1.75; 1.75 s | 7% | 11% | 21% | 7% | 1% | 53% |
| Eight edges fall silent | 7,440 | 1.70; 2.11 s | 0.1 s | 1.93; 2.25; 2.25 s | 10% | 12% | 27% | 8% | 1% | 43% |
| A relay dies | 5,464 | 0.36; 1.47 s | 20 ms | 0.90; 1.30; 2.61 s | 10% | 17% | 33% | 4% | 1% | 34% |
| The active origin dies | 368,275 | 0.78; 1.04 s | 0.1 s | 1.13; 1.36; 2.72 s | 9% | 12% | 23% | 3% | 1% | 51% |

| Phase | Why the last machine was last |
|---|---|
| The first joins, the loss into edges, and the relay | A slower machine, the same in all three. Its edges took a sixth more than the median and waited 1.3 to 1.8 s for a core for each second that they ran. They lowered layers, and refused 264 viewers as `full`, which is where P4 broke |
| The surge | A fault. Three viewers never got a picture. The judge excuses them, as it does stock players whose edge dies in their handshake |
| The restart | Waiting for others. The machine was 44% idle, and all of that edge's viewers waited for 3.3 s. The pilot had the same |
| Loss and keyframe requests | Its host stole 26% |
| Eight edges fall silent; the origin | They were 35 to 40% idle, like the others, so they waited too |

**What we chose by it.**

1. In every failover the machines were a third to a half idle, so the time goes to [waiting](waits-in-a-failover.md).
2. In the calm they were busy enough to make the slowest one fail. Half of an edge's time was in the kernel's sends, 13% in sealing, 8% in reading feedback, and about 3% in the feed. Every edge was about a third busy, and so ticked often. The lab pays for each of those sends too.
3. An edge took 0.28 cores in its first two seconds, and a door 0.028 cores with no offers. An offer cost a door 3.3 ms.
4. 25 labs had their worst lag at 115 s, and six of those voided the run. That is two minutes after their last collection, when Go forces one. The lab now turns that timer off.

The pilot and this run took 2 and 198 core-hours.

## The questions, written before the second run

Half-empty edges now pad, the origin saves its keyframe request for a failed edge, and doors and pacts cost less. Does the event pass with all 400,000? Where does its time go now? Does a fleet of 650 nodes start as fast without compressed gossip?
The pilot is repeated first, with 2,200 viewers a machine. If its labs keep within their limit, the large run shares 400,000 among all machines that `fit` passes, up to 2,100 each. Otherwise it has 1,860 each again. The other rules are the same.

## The second run

The build was da86bdf6. The pilot's labs lagged by 109 to 165 ms, so it was valid. It failed, since a sixth of its audience or more meets each fault: 80% were clean, against 62% before. As in the first pilot, P5 broke about 35 times when an edge was paused whose viewers had mostly migrated once already. That was not traced, and the large run never strikes a machine twice.

Three machines did not get their files, and `fit` left out nine, which lost 6.5, 7.1, 8.2, 10.2, 10.4, 10.7, 19.8, 20.9 and 38.2%. So **all 400,000 viewers** sat on 192 machines, 2,083 each, with 384 edges and 48 relays. The processors were again Zen 4, and the hosts stole 2%.

**The run is void, since 16 labs lagged by 306 to 906 ms, and it failed.** The records also lacked room for 204 viewers. It differs from the first in its hosts and in 12% more viewers a machine, and each ran once.

| | 14ed9b3f | da86bdf6 | Target |
|---|---|---|---|
| Viewers; for each machine | 368,280; 1,860 | 400,000; 2,083 | 400,000 |
| Clean | 99.07% | **97.60%** | 99% |
| Refused | 264 | 818 | |
| First frame in the surge, p99 | 391 ms | **2.43 s** | 1 s |
| Gap when an edge dies, p99 | 3.21 s | 1.50 s | 1.4 s, which is 0.4 s after the term; the scenario allows 2.5 |
| A dead edge's viewers who made a request | 31% | 2.9% | |
| Gap when the origin dies, p99 | 1.04 s | 0.52 s | 0.7 s |
| Keyframe requests at the senders | 41 | 24 | 60 |
| Viewers who left a healthy edge | 0.02% | 0.02% | 0.1% |
| Violations of P1 to P3; P4; P5; P6; P7 | 0; 1,332; 1; 1; 96 | 0; **7,265**; 0; 1; 326 | None |
| Edges' cores from 72 to 76 s; the limit | 404; 182 | 393; 197 | |
| That over the limit | 2.2 | **2.0** | 1.5 |
| Bytes on the wire for each verified byte | 1.107 | 1.128 | |
| A door's time for an offer; with no offers | 3.3 ms; 0.028 cores | 1.9 ms; 0.026 cores | |
| An edge's time for a join, from the fall when joins stop | 3.1 ms | 2.5 ms | 2 ms with the door's |
| Edges' growth for a viewer | 98 kB | 93 kB | 64 kB |
| Labs whose worst lag was at 115 s | 25 | 0 | |
| From the start of 630 to 650 nodes until all know each other | 3.5 s | 4.3 s | |

| Phase | Viewers who waited | Their wait: median; p99 | Its limit | Machines through: half; 90%; last | Computing | Sending | The lab's viewers | Others | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| 85% join in 60 s | 339,689 | 239; 335 ms | 160 ms | 60.23; 60.28; 123.24 s | 8% | 10% | 19% | 4% | 2% | 58% |
| 15% join in 10 s | 59,860 | 0.25; 2.46 s | 160 ms | 10.24; 10.30 s; never | 11% | 15% | 33% | 5% | 1% | 35% |
| Two edges are killed | 1,795 | 1.25; 1.34 s | 0.1 s | 1.37; 1.46; 1.46 s | 9% | 9% | 25% | 5% | 1% | 51% |
| Two edges restart | 1,886 | 1.25; 1.46 s | 0.1 s | 1.40; 1.51; 1.51 s | 12% | 12% | 21% | 6% | 2% | 46% |
| 8 s of loss and keyframe requests | 54,505 | 0.37; 1.49 s | 40 ms | 8.12; 8.29; 9.65 s | 12% | 17% | 38% | 4% | 2% | 27% |
| 6 s of loss into all edges | 15,646 | 0.36; 1.38 s | 2 ms | 4.93; 6.16; 7.68 s | 11% | 14% | 35% | 4% | 2% | 34% |
| An edge is paused | 1,040 | 1.23; 1.38 s | 0.1 s | 1.37; 1.37; 1.37 s | 7% | 8% | 22% | 3% | 1% | 59% |
| Eight edges fall silent | 8,285 | 1.25; 1.55 s | 0.1 s | 1.41; 1.62; 1.62 s | 10% | 11% | 28% | 5% | 1% | 46% |
| A relay dies | 2,383 | 0.34; 1.38 s | 20 ms | 0.74; 1.42; 2.36 s | 12% | 15% | 37% | 4% | 2% | 31% |
| The active origin dies | 178,978 | 347; 543 ms | 0.1 s | 0.73; 1.27; 3.34 s | 11% | 13% | 31% | 4% | 2% | 39% |

| Phase | Why the last machine was last |
|---|---|
| The first joins, and the relay | A slower machine. Its host stole only 2%, but it used 6.7 cores where the median used 5.2. Its edges waited 1.6 s for a core for each second that they ran, and refused 451 viewers |
| The surge | A fault. One viewer never got a picture, on a machine whose edge restarted |
| Both kinds of loss | Its host stole 24%, and up to 4.6 of its 8 cores |
| The edges' and the origin's deaths | They were 33 to 59% idle. The long tail is 0.2 s at most for an edge's death. The origin's 2 s were not traced |

## What stands in the way

**The tail is ten machines.** They had 89% of the viewers who were refused, froze within one session, or were kept below their layer. Each used 6.0 to 6.7 of its 8 cores in the calm, against a median of 5.2. Hosts stole 0.7 to 1.3 cores from four of them throughout, and the others were mostly just slower.
The scenario confines a viewer to its own machine, so a slow one cannot pass any on. Its edges [say `full` although others have their cores](bugs/full-while-others-have-the-core.md), which is what broke P4 in the examples that the report gives. Those 818 refusals also set the surge's p99.

**The lab takes more than the product.** Its viewers used 545 cores, and the edges 393. A valid run of 400,000 on these machines needs about a quarter more of them, and their network joins only 256 well. Sizing each machine's share with `--measure-speed` would help the slow ones, and was not tried.

**A failover now waits for little but its term,** which is 1 s on a busy edge so that [a late call freezes nobody](term-follows-the-risk.md). The median is 0.25 s beyond it, and the p99 0.5 s.

**An edge is at twice its floor.** Padding was to take a third off a half-empty edge, as it did on one core. Here a viewer's second fell only from 1,097 to 983 µs, and part of that is the fuller machines. In the two pilots, which had equal audiences, the edges fell from 7.1 to 6.6 cores.
Why the gain is smaller was not traced. In the first run the kernel's sends were half of an edge, and 535 µs for a viewer's second by themselves, which is more than the whole floor.

Four small changes came after this build, for [shedding twice](bugs/shed-twice.md), [a slow renewal](bugs/a-slow-renewal-aborts-a-handshake.md), [a false `full`](bugs/full-by-a-limit-probed-in-a-rush.md) and an offer's memory. They have not run at this size.

The second pilot and this run took 2 and 289 core-hours. The machines were slower to start, and three that failed to get their files kept the others waiting. That left too little machine time to run `scale/breadth` again.
