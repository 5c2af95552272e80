# What an edge of a large fleet costs before it has viewers

**Problem.** In the first seconds of `scale/breadth`, an edge took 0.5 cores and its machine 12,000 to 16,000 packets a second. The target is 0.25 cores and 7,000 packets. **It is missed.** The changes here save about 4% of that time, and a tenth of the TCP packets.

## The edge is not idle

From 2 to 6 s it has 140 to 430 viewers and gets 71 joins a second, which at 3.4 ms each are 0.24 cores by themselves. With the whole feed and nobody at all it takes 0.06 cores.

Profiles of four edges in a full-size run of 14ed9b3f, as shares of each span's time:

| | 10 s before the start, and the first 10 s | From 40 to 60 s |
|---|---|---|
| Cores | 0.28 | 1.12 |
| Shards, with any feed that they read | 30% | 65% |
| Calls to backups: making; answering | 9%; 9% | 4.4%; 4.0% |
| The backups' loop | 3.8% | 2.0% |
| Each viewer's cover, within the shards | 2.6% | 4.5% |
| The feed | 9% | 2.0% |
| Handshakes | 7% | 3.5% |
| Go's scheduler; its collector | 11%; 5% | 3.1%; 2.9% |
| The control loop | 0.7% | 7.4% |
| Gossip | About 2% | Under 1% |

In `scale/event`, an edge has one pact and calls no other zone. Backups are under 3% of it, gossip 0.5%, and the table of loads 0.2%. So they do not explain its distance from the floor.

## The count, and the floor

Packets are those in and out of one machine, whose edge is both an owner and a backup. They are worked out from the sizes of real messages, and from three packets for each small call, which the kernel's counters confirm.

| Each second, at 71 joins | Calls | Packets before | Now | The floor |
|---|---|---|---|---|
| The feed | | 4,000 | 4,000 | 4,000 |
| Renewals of 48 pacts | 480 | 2,880 | 2,880 | 1,920 |
| Calls to arbiters | About 11 | About 60 | The same | 40 |
| Two introductions for each join: 674 bytes, now 443 | 142 | 1,140 | 850 | 570 |
| Two first leases: 1,231 bytes, now 968. One or both are urgent | About 95 | About 1,400 | About 1,000 | 660 |
| Viewers' checks of backups, and the scenario's visitors | | Not counted | | |

The floor is a request and a reply for each call, in segments of 512 bytes. **It is about 7,200 packets without any viewer's,** so the target cannot be met with 48 backups, a term of 300 ms and that many joins.
At 15 µs for each system call, the calls' floor is about 45 ms a second, and opening and copying the feed takes about 10.

## What was kept

`journal/an-idle-edge.sh` plays those seconds with 49 edges of three shards, the whole feed, and half of the joins. These are three alternating runs on a quiet machine of 32 cores (family 25), of 0cd44b66 and 6353c4fa. The host stole 6 to 29 core-seconds of each.

| For each edge and second | Before | After |
|---|---|---|
| Nobody watches: time | 59.6 ms (56.0 to 59.8) | 56.1 (53.5 to 58.5), within the noise |
| 35 joins, 140 to 420 viewers: time | 362 (355 to 362) | **349** (347 to 353) |
| TCP packets sent, the viewers' own included | 2,846 (2,839 to 2,866) | **2,571** (2,554 to 2,574) |
| 455 viewers: time | 293 (293 to 299) | 286 (286 to 301), within the noise |
| TCP packets sent | 1,711 (1,706 to 1,716) | **1,576** (1,563 to 1,590) |
| Switches between threads | About 970, 2,600 and 2,150 | The same |

Each change's own gain is from one pair of profiles of four edges with 25 joins a second, on a busy machine, unless it says otherwise. Nothing was run again at full size.

| Change | Its own gain |
|---|---|
| Fields by position, between nodes whose types have the same digest (`rpc/layout.go`) | All of the packets above. Hardly any time |
| An introduction or an urgent lease calls its one backup, without a step for all the others. Shards' cache lines are written only if a value is new | The loop fell from 1.5 to 0.8% with three pacts. With 48, it had been 2 to 4% |
| A session's state is encoded once for both backups | 0.95 to 0.66% |
| A review reads the lineup only of a session that is worn or in the interim | 0.31 to 0.14%. It had been 0.7% at full size |
| The overload controller adds rates up before it prices them | 0.36 to 0.07%. It had been 1.75% at full size. `BenchmarkTotal` fell from 630-830 to 90-150 µs |
| Among over 16 zones, arbiters that are on no panel are called in turns | By a test's count, an edge among 200 zones of two edges made 402 such calls a second, and now makes under 1.2 times as many as among 60. No scenario has such a fleet. It notices the loss of an unrelated zone up to 20 s later |

The lease's protocol and its times are unchanged. The simulation also showed [a wrong reason](bugs/a-lost-sender-makes-edges-seem-busy.md) in 5 of 120 seeds before these changes. With its fix, none of 120 fails.

## What was not kept

| Option | Why not |
|---|---|
| [Few pacts while an edge has few sessions](an-idle-edge-few-pacts.patch) | In a model with ample room, an edge had 10, 20 and 31 pacts in place of 48, at 100, 300 and 500 viewers. The loss of a tenth then left the busiest edge 30, 16 and 11% above the mean, in place of 10, 7 and 6%. But an edge whose path is unmeasured can take only 0 to 60 sessions at once, and a backup that cannot carry a pact waits 900 ms in place of 370. Kept within that, it saved only about 5% more of the TCP packets, by two separate series. It would pay on stated paths |
| Calling only the nearest few zones | An edge that inherits a session must be connected to the zones of its other backup and its succession already, or its failover is slower and its first panel weaker. That is half of 200 zones. Built, and dropped unmeasured |
| Renewing a long term every 200 ms | It would halve the renewals of busy edges, which is about 2% of their time. But they would bear a stall 100 ms less, and stalls are what freezes a large fleet. An edge with few viewers has the short term anyway. Not built |
| A first lease that waits for the next renewal | It would save one of a join's three or four calls, and leave each newcomer uncovered for 100 ms longer. Not built |
| Dropping the third packet of a call | It is TCP's delayed acknowledgement of the reply, which Linux holds for 40 ms at most on a short path. The next request comes after 100 |
| Renewals by UDP | Two packets in place of three, and one system call for all pacts. It needs its own keys, ordering and fallback. Not built |
| A coder of our own for equal builds | MessagePack's reflection is about 40% of a call, or 3% of a full edge. That did not seem worth a hand-made format under the leases. Not built |

## Wrong guesses

| Guess | What happened |
|---|---|
| Edges of `scale/event` call every zone | They run with `--zone-only`. The 750 open files of the first profiled edge were most likely a voter's: others had 70 to 220 |
| Fields' names cost time | A renewal and its reply took 5.4 µs to code with them, and 5.7 without. Only a first lease gained, from 14 to 12 µs. The reflection is the cost |
| Gossip and loads grow too fast with the fleet | See above: under 1% with 396 edges |
| The feed is dear | It is 20 to 25 ms a second once the shards read it |

## What stands in the way

- **Joins.** 35 a second added about 110 ms to an edge, so 71 take most of the target.
- **Renewals.** 480 calls each way are 2,880 packets, and about 45 ms a second by the profile. Their number is fixed by [the spread](spread-of-backups.md) and the term.
- **Shards' wake-ups.** A shard's thread is locked, so each wake-up and each preemption switches three or four threads. 78 thin viewers on three shards took 3,700 switches and 179 ms a second, and 260 viewers, with naps, took 2,200 and 165. Those are single profiled runs on a busy machine.
  Napping from about a dozen sessions, in place of 32, would help such an edge, and add to its viewers' delay. It was not tried.
