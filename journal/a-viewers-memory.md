# A viewer's memory, and an edge's garbage

Code: `edge/bwe/ledger.go`, `edge/egress/history.go`, `control/fleet/sockets.go`, `edge/outlier/peers.go` and `edge/cache/lender.go`.

**Problem.** An edge grew by 87 kB for each viewer, against a target of 64. And [a collection makes a full core's frames late](rare-collections.md).
In `scale/event` with 396 edges, one edge that we looked at made 10 MB of garbage a second, and collected 46 times in 81 s.

## Memory

[`a-viewers-memory.sh`](a-viewers-memory.sh) ran on a quiet machine of 32 cores, with the builds alternating. Two edges of 7 cores had 4,500 viewers each, so each session had one backup. At least 99.99% of the viewers were clean.

| Build | Resident kB a viewer |
|---|---|
| 46529776 | 87, 88, 86 |
| b9e5d17d, before this work | 77, 78, 78 |
| With smaller ledgers and histories, and parked connections | 63, 62, 63 |
| 990e8c9c, with the changes to garbage too | 60, in one run |
| 46529776 again, on another machine | 86, 86, 85 |
| **5cb9ad77, without parking,** alternating with that | **72, 68, 68** |

**The target of 64 kB is missed.** Only the builds with [parking](#parking) met it, and that was removed. In the last two rows the cores were Zen 3, and the host kept them waiting for 5 s a run at most.

So this round's earlier fixes had added nothing. We did not trace why they took 9 kB off. An edge's stacks peaked at 50 MB in 46529776, and at 23 after them.

**With two backups it was missed even with parking.** Three edges of 5 cores with 4,000 viewers each grew by 71, 72 and 71 kB in 990e8c9c, and by 101, 88 and 83 in b9e5d17d.
All six runs were void, because the lab lacked cores, and in five a third or more of the viewers were not clean. They show a direction and no more, and were not repeated without parking.

**What a viewer holds.** These are from heap profiles of 150 viewers on three edges, with a sample for every 2 kB, and from the structs' sizes.

| Part | Before, kB | Now | |
|---|---|---|---|
| Its idle connection at the door, for 15 s | 8.7 of buffers, and a stack of 16 that collections shrink | The same | Parking left only a small goroutine |
| The histories of 2.8 video tracks | 7.6 | 5.7 | A ring was 8 bytes too large for its size class. It now has 127 frames, and only an exact track keeps delays |
| The link and its ledger | 5.3 | 3.0 | The ring of trains begins with 16, and doubles up to 128 |
| Keys: Pion's two contexts, and the vector cipher's tables | 6.3 | 6.3 | |
| Its streams, and the session | 7.5 | 7.5 | |
| Each backup's copy | About 4 | About 4 | No piece is over 0.6 kB |

The two smaller rings were measured only together with other changes. Resident memory is about twice the live heap: the collector lets that grow by half, and the garbage of joins leaves a fifth of the spans' room unused.

**The floor** is what is live, about 30 kB with one backup and without the idle connection, of which the keys and histories that a repair needs are 12.

### Parking

**Parking was built, and then removed.** It relied on net/http's internals: the size of its buffer, and the order in which it sets deadlines. And it helped only viewers on plain HTTP, which the lab's are and real audiences are not. They use TLS, or a balancer's pooled connections.
[The patch](parked-connections.patch) keeps it. **Its own gain was about 5 kB a viewer,** which is the difference between the medians of 68 without it and 63 with it, or 8 kB against the one run of 990e8c9c. Those builds ran on different machines, and differ in other changes too.

All of a crowd's connections are idle at once, just when the edge is fullest. net/http cannot let go of an idle connection's buffers, so in the patch the connection tells it that it has ended, and comes back through a second listener.

| Option | Verdict |
|---|---|
| Close it after the answer, or sooner than 15 s | A player's next request would cost a handshake. Not tried |
| Hijack it after the answer | net/http then neither ends a chunked body nor pools its buffers. Not tried |
| Park it after a second's wait | One more wake-up for each join, and the next join cannot use the warm buffers. Not tried |
| Park it at once, unless it has brought over 16 requests | Built and removed. It left a balancer's connections alone |
| **Leave it to net/http** | Chosen. Idle connections stay bounded by 96 MB |

The patch's `TestParkingLosesNoByteOfTheNextRequest` cuts a pipelined request at every byte. A door that ends TLS was not measured, with or without the patch.

## Garbage

**Wrong guess.** We expected the frames and the backups to lead, as they do among five edges. Among 396, an edge's garbage follows the size of its fleet. These are the shares at eight edges of `scale/event` over 81 s, joins included.

| Source | Share | Change | Gain by itself |
|---|---|---|---|
| Gossip's compression | 18% | It is off. Receivers of any release take both forms | A probe and its answer took 175 kB, and now 14 |
| Gossip's buffer for reading | 11% | The fleet has its own sockets, with one buffer | Before both changes they took 306 kB |
| Copies of the other edges' loads, ten times a second | 17% | One type for the tree and the edge, and scratch space for the peers | None is left while the edge is well |
| Frames for which the pool had no memory | 10% | A frame takes a spare that is up to half as large again | 53 kB a second in place of 296, in a model of the mix with a collection every 8 s. The pools peak at 24 MB, not 29 |
| The state for backups, and checks | Under 2% | A list gets its room at once, and a shard reuses one message | A check takes 80 bytes |

The large run was not repeated here, so these shares only bound the gain. That of the frames includes the cache's first filling. Without compression, an exchange of member lists is larger. We did not measure by how much.

The model of the pools had twelve layers with log-normal frame sizes. Looking two classes up gave 88 kB a second, four 53, and eight 46.

`tidewater --viewers 4000` ran twice with each build. The later one also has other changes of this round. The figures are those of the eight survivors.

| | b9e5d17d | 990e8c9c |
|---|---|---|
| Garbage from 28 to 50 s, with the surge, MB | 130 to 152 | 118 to 140 |
| Garbage from 50 to 68 s, MB a second | 2.5 to 2.9 | 1.9 to 2.2 |
| Collections from 28 to 68 s | 1 or 2; 12 in all | 1 |
| Clean viewers, % | 99.25, 99.98 | 84.70, 100 |
| Delay, p99, ms | 157, 82 | 267, 107 |
| Seconds for which the host kept the guest's cores waiting, in that run and the one of three edges before it | 76, 11 | 36, 7 |

**No gain in delay is shown, and the later build's runs were the worse ones.** We did not trace that.

## Not built

- **Histories without pointers.** They are most of a session's pointers, but 2,850 full rings added only 2.6 ms to a collection in a small program. That is not worth a table of frames and its lifetimes.
- **A ring of 64 frames at 30 frames a second.** It would save 2 kB, and give up repairs on links with a queue of over 2 s.
- **Sealing sender reports without Pion's second context.** It would save under 2 kB, and be a second place that chooses nonces.
- **Less headroom for the heap.** It trades memory for collections.

## What stands in the way

A survivor's one remaining collection is caused by the surge: its joins make about 80 MB, as much as 40 s of steady work. That work is now spread thin.
It is about 1 MB a second for the feed's frames, audio redundancy and the tree's beats, and 1 kB a second for each viewer, which we take to be mostly leases and did not profile at full rates.
At 2 MB a second, a full core's 150 MB of headroom last 75 s, and Go collects every 120 s anyway.

A busy edge's heap may grow to 224 MB whatever it holds. So an edge with fewer than about 4,000 viewers cannot reach 64 kB for each: in `tidewater` it grows by 261 to 264.
