# What a share of the event costs on the machines that will run it

**The questions.**

1. What does one machine's share of `scale/event` cost on a rented guest of 8 cores, with two edges, a front door and the tunnel's work? And how many edges does a relay of 3 cores feed through that tunnel?
2. In `scale/breadth`, does the tunnel pass a failing edge's 5,000 viewers, of whom half cross it before the fault and all after?

**Why one machine cannot answer them.** The tunnel exists only between the guests. And 8 cores of the development machine are slower than a guest's whenever its other cores are busy: its `speed` was 21, against the guests' median of 28.
The answers set the number of machines for the runs of 400,000, each of which costs about as much as twenty of these.

**The fewest machines** are nine: two origins, two relays and five with edges and viewers. Once a relay has died, the other then feeds ten edges, which is what the busiest would in the large run.

## The runs

The guests were Zen 5, with speeds from 18 to 31. Each fault on edges struck another machine, so nearly all machines lost an edge, where the large run strikes one in ten. The later runs had four such machines, and relays of 2 cores.

| Viewers a machine; shards an edge | Build | Verdict | Clean | Gap p99 | Cores with all seated; busiest second | Violations |
|---|---|---|---|---|---|---|
| 3,080; 4 | 04338b62 | Void: two shards lagged, by up to 405 ms | 88.8% | 3.6 s | 5.7 to 7.8; all 8 | P4 1,407, P5 4, P6 312 |
| 2,200; 4 | 04338b62 | Failed | 99.55% | 3.3 s | 3.8 to 7.3; 7.5 | P5 at one viewer |
| 2,200; 3, capacity stated | bd608998 | Void: one shard lagged by 535 ms at 0.1 s | 99.94% | 1.26 s | 3.7 to 6.3; 6.7 | P5 at four viewers |
| 2,200; 4, capacity stated | bd608998 | Failed | 99.98% | 1.21 s | 4.1 to 6.9; 7.4 | P5 at one viewer, P6 at one |
| 2,200; 3, capacity stated | 2a220c51 | **Passed**, with 8,800 viewers | 99.97% | 1.46 s | 4.3 to 6.5; 7.0 | None |
| Breadth, 5,000; one edge lost after the loss burst | 04338b62 | Failed, and passed once the judge was corrected | 99.86% | 2.1 s | 3.1 to 5.0; 5.7 | None |

**The answers.** A guest does not carry 3,080 with two edges. It carries 2,200 with three shards an edge, and then has about 28% of its time spare, or 12% in its busiest second. The aim was a third. The event needs 182 such machines, and not 130.
A relay fed ten edges, which was 378 Mbit/s, with 1.2 cores. In breadth the failing edge's machine passed 79,000 packets a second and dropped none.

**A smaller share saves less than its size suggests.** A machine with 1,736 viewers used 6.3 cores, and one with 2,882 used 7.7. An edge with time to spare ticks more often and pads less, so it makes more and smaller trains, and
the lab pays for each of them too. The lab's viewer cost 1.3 ms a second on the fastest and fullest machines, and 2.1 ms on the slowest and emptiest.

## The layout

| Option | |
|---|---|
| One edge on most machines, and three on the 13 that the faults strike, as before | Nine viewers in ten would have no backup, since backups stay on their machine. Their cost would go unmeasured |
| **Two edges and a front door on every machine** | Chosen. Faults can strike anywhere, and half of a machine's viewers migrate at once. Each machine takes two feeds, so there are more relays |
| Three edges | A third migrates, but 546 edges would need about 90 relays. Not run |

Two shards an edge are too few: after a failover one edge has the whole share, and on one machine only 41% of 2,200 stayed clean.

## What the runs found

| Finding | Outcome |
|---|---|
| A stock client whose edge dies during its handshake got no video and no reason, a few at each crash in the surge | A backup now aborts that handshake |
| An edge short of processor time shed the stock sessions that had just migrated to it, and 370 stayed without video | They are now shed last |
| One or two sessions in a thousand were never taken over. Reading the code showed that a lost first check to a backup is repeated after 2.5 s, and the backup gave up after 1.5 | It now waits for 4 s |
| 10 s after the loss burst, a backup on an unstated path refused all of our own clients, twice. The same fault at other times migrated everyone | The scenario now states the capacity, as the manual asks. [Open](bugs/loss-burst-stops-migrations.md) for unstated paths |
| A viewer on a thin link ran 1.04 s behind live in the loss burst | [Since fixed](bugs/thin-link-late-after-repair.md). One in 17,600 is about twenty in the large run |
| The judge counted a viewer whose offer a migration overtook as leaving the healthy backup | Corrected |
| A record took 356 bytes a viewer, three times its room. Two thirds were gaps in audio that no figure reads | Those are dropped first |
| A shard lagged in the run's first moment, on a fresh guest | Its heap is now backed before the machine says that it is ready. That this was the cause is a guess |

## One share on one machine

`scale/share` ran in namespaces on 8 cores of Zen 5, which also held its origins, relays and senders. The machine's other cores were busy. The aim of ten passes in a row was missed.

| Viewers; shards | Verdict | What happened |
|---|---|---|
| 3,080; 4, three runs | Void | Other programs took up to half of those cores. In the first, witnesses saw holes: most at a migration back to the first edge, which the lab did not yet follow, and a dozen flaws that were not traced. In the second, an edge ended unbidden and its log was lost. That never recurred, and a failing machine now hands in its logs |
| 3,080; 4 | Void | 7.4 cores were in use at 2,500 viewers. The lag came as a profiler started |
| 2,000; 4 | Failed | 97% clean. One stock viewer's edge died in its handshake |
| 2,200; 2 | Failed | 41% clean |
| 2,200; 3 | No verdict | Stopped by hand |
| 2,200; 3, on dc2dbdad, seeds 101 to 107 | **Five of seven passed** | 99.68 to 100% clean. At most one viewer of another edge, or of the slowed one, froze for over 1 s. The busiest second took 6.4 to 6.9 cores |

Seed 103 broke P4 at [a stock viewer whose handshake nobody aborted](bugs/handshake-at-a-new-edge.md), and seed 104 with [five false refusals](bugs/refusals-during-a-takeover.md). The series was then stopped.

## One command

The earlier large runs lost two starts to a time that was set too soon, and one verdict to records that could not be collected. So `spillway-lab together` gives up the rule that
[no machine talks to another](lab-on-machines.md#machines). They meet at the first machine to share their speeds, to agree on the start, and to hand in their files. Nothing passes between them during the run.
A later start time would have cost idle machines in every run, and a script that copies files would need a remote shell.

Judging 400,000 viewers, made by copying one machine's record, took 36 s on one core. Half of that was reading, which now uses all cores.

**The full count of nodes was not rehearsed.** With a thin stream, 52 nodes in 24 namespaces passed on 8 cores. 136 nodes did not finish starting there in two tries, nor did 426: a node with next to no viewers takes 3 to 8% of a core.
Starved edges then dial every parent, so origins and relays now start first. That alone did not make 136 fit.
