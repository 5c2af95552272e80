# What a relay can receive

**Problem.** A relay [sends on many cores](relays-on-many-cores.md), but one goroutine read, opened, parsed and ordered all that it received. The manual allowed it 1 Gbit/s of different streams. The target was 3 Gbit/s on four cores.

`BenchmarkRelayIntake` gives a relay streams of 8 Mbit/s from several origins, and has it pass each on to one edge. An edge counts only if it gets every frame intact within 200 ms.

## The profile

At 0.77 Gbit/s on an Intel Xeon (model 207), that goroutine took 0.34 of a core, or 4.2 µs a chunk.

| Part | Share | Needs the tree's state |
|---|---|---|
| `recvmmsg` | 9% | No |
| Opening, with Pion | 22% | No, only the link's |
| Taking bundles apart, and copying each chunk to fresh memory | 20% | No |
| Parsing | 21% | No |
| Ordering, and the log | 11% | Yes |
| Ticks, and queueing for the children | 17% | Yes |

## Options

| Option | Why, or why not |
|---|---|
| A socket and a tree for each core | The kernel spreads by address, so a branch under one trunk would still use one. Not built |
| Several readers that open in parallel, and deliver by ticket | Pion's context keeps a link's state, so each would need its own copy, and replays would be judged later. The tree would be the limit only a third higher. Not built |
| Opening with the vector cipher | It would save about 15%, but what strangers can send stays with a library. Not built |
| Keeping chunks in the large buffers that they were read into | One stream with a long group would pin the buffers of all. Not built |
| **One reader that reads, opens and copies, and hands batches to the tree** | Chosen. It halves the work, for one link as for many, and changes no byte on the wire |

Parsing stays with the tree, which keeps the two halves about equal. The reader naps for 0.5 ms when the socket is empty, so it is never woken.

It runs only while the feed is over about 200 Mbit/s, on a relay with more than one core. A light relay keeps its delay, and the simulations see no change. Both ways open a datagram by the same code.

## Result

On the Xeon at 0.77 Gbit/s, in one run each, the tree fell from 0.34 of a core to 0.12, and the reader took 0.17. The whole process fell from 0.60 to 0.49, since the tree steps less often. The median delay rose from 1.2 to 1.5 ms.

Three alternating runs with 384 streams (3.07 Gbit/s), the relay on four cores of a 32-core Zen 3 guest, with socket buffers of 8 MB:

| | Clean edges of 24 | Cores: all; tree; reader | Datagrams dropped in 10 s | Delay: median, p99 |
|---|---|---|---|---|
| Before | 0, 0, 0 | 1.25; 0.99 | 88,000 to 102,000 | |
| After | **0**, 24, 24 | 1.5 to 1.8; 0.40 to 0.59; 0.52 to 0.65 | 23,136, 791, 187 | 3.4, 26 ms |

During the failed run the guest's cores waited 18 s in all for their host, and under 0.3 s during the other two. We take that to be the cause, but did not prove it.

## What is left

- Even the good runs dropped datagrams, which were repaired in time. The socket holds 20 ms at this rate. We suspect collections and fresh pages, and did not trace it.
- The logs keep 3 s of every stream, so the relay took 2.1 GB.
- By its share of a core, the reader would be full at about 5.5 Gbit/s. That was not tried, and nothing limits what a relay subscribes to.
- An edge or a packager still reads on one goroutine.
