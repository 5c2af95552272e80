# Relays and origins on many cores

**Problem.** One goroutine ran the tree, sealed each chunk for each child with Pion, and sent it. On Zen 3 a relay passed 3.8 to 4.8 Gbit/s, whether it had one core or four.
Beyond that it sometimes shed children, and sometimes made all of them late. An origin of four cores used 1.7 of them, and kept 18 to 37% of the viewers of 128 senders clean.

Rates here are of media that reached clean edges in `BenchmarkRelayLimit`: eight streams of 8 Mbit/s to each edge, out of phase and with uneven frames, and every frame checked.

## The roofline

| For a packet of 1,232 bytes | Zen 5 |
|---|---|
| Sealing with the vector cipher | 110 ns |
| The kernel's pages and copy | 110 ns |
| A segmented send on loopback, 7.2 µs, shared by 52 packets | 140 ns |
| **All** | **360 ns, or 25 Gbit/s a core** |

The unit costs are those measured for the edge. A send ends wherever the size of the datagrams changes, and each frame has a size of its own. A stream makes about 160 frames and 950 chunks a second,
so sends of one frame cost 1,200 ns a packet. **The number of sends was the limit, and not the cipher.** With free sealing a core would have passed about 6 Gbit/s.

## Using the cores

| Option | Why, or why not |
|---|---|
| A tree for each core, dividing the streams | Health, seats and the choice of parents are per node, and each child would need a link to each part. Four streams would use four cores unevenly, and a child's frames could never share a send. Not built |
| A tree for each core, dividing the children | Each would need its own feed and log. Running several relays on a machine does that already. Not built |
| Workers with fixed sets of links | A quiet relay of 32 cores would wake a thread for each child and frame. Not built |
| Workers that fork and join for each pass | One thread that the kernel holds up stops all the others. Not built |
| **One tree, and a queue of links that workers take turns at** | Chosen. The protocol keeps one owner, and treesim runs it unchanged. The tree pays for each frame and child, and workers for each byte and child |

A second worker starts only when a link has waited 0.3 ms. Reports to parents do not go through the queue, so a relay's backlog never makes its origin think it silent.

## Fewer sends

| Option | Why, or why not |
|---|---|
| Pad and sort, as the edge does for viewers | It spends bandwidth between data centres, reorders chunks, and by my estimate still leaves two or three sends for every 10 ms. Not built |
| Several whole messages in a datagram | It saves only the audio's sends, since most chunks nearly fill one. Not built |
| **Bundles: messages end to end, cut into datagrams of one size** | Chosen. Both ends are ours, so a datagram need not be a message. It costs two bytes a message, and saves headers |

A lost datagram now usually takes two chunks, and so does one that is overtaken. So a link that loses over 1% goes back to one message a datagram, as does one with parity, whose code assumes separate losses.

Bundles help only if something has gathered. A busy outbox therefore holds messages, for up to 10 ms. Without the hold a backlog would do the same, but the relay would look full at any load.

Each change's own gain, as the share of a Zen 3 core for 40 edges (2.6 Gbit/s), in three runs:

| Build | Share of a core | Median delay |
|---|---|---|
| The last release | 58 to 62% | 1.2 to 1.5 ms |
| The outbox and the vector cipher | 42 to 50% | 0.9 to 1.0 ms |
| Those and the hold | 40 to 43% | 3.6 to 4.1 ms |
| Those and bundles, without the hold | 32 to 37% | 0.7 to 0.9 ms |
| All | 29 to 35% | 2.7 to 3.1 ms |

I had expected more of the hold. At this load it gains about three points, which is within the noise, and costs 2 ms. It was not measured by itself near the limit, where it is longer, and may not be worth keeping.

At 7 Gbit/s on Zen 5, the kernel's sends took 38% of the core, the tree 15%, sealing 12% and copying 6%. A core of Zen 3 feeds 10.5 to 12.8 Gbit/s, and [docs/performance.md](../docs/reference/performance.md#relays-and-origins) has the rest.
That is half of Zen 5's roofline. Sends are seldom full, since 10 ms of a child's feed is little more than one of them, and on loopback each also wakes a receiver.

## Overload

I expected [the rules for a full link](full-parents.md) to cover a full processor, since children see a queue in both cases. They did not: that queue loses nothing until it is 500 ms long.
With 200 edges on a core that feeds about 150, no edge was clean in three runs. The later steps ran in virtual time, where a relay's core suddenly becomes too slow for some or two thirds of its edges.

| Step | Result |
|---|---|
| Count a backlog of 60 ms as a full link | No edge was clean at twice the capacity. A link's capacity is the highest of its recent measurements, and one that was too high stayed for good |
| Take the latest measurement, and grow by the share of busy time | About two thirds of the peak. Every keyframe looked like an overload, and each cut took 30% |
| Cut only if the children need more than the workers send | Passed in one seed of three. The average of busy time lagged, so seats were added while the backlog stood |
| Count the parent as fully busy at a cut | Passed in 8 seeds of 10. In the others children asked again for repairs that were still queued, and a noisy sample then cut to one seat |
| **Answer no requests during a backlog, and cut once a second at most** | Passed in 10 of 10 |

On real processes with 2,000 thin streams, those rules then cut four relays to one seat each. Their time went to beats and reports, and I had divided their few chunks by all of it.
Only the workers' time counts now, and every message that they send.

A host that stalled its guest once left a relay with 22 of 110 edges, which it won back by only 6% a second. A sample that spans a stall no longer counts, and each step now adds half of the room.
Stalls can still cost seats: a later such run on four cores fed 120 of 500 edges.

## The origin

Shards took the tree's turn for every frame, and every 5 ms for each sender. A shard is locked to its thread, so each wait costs two switches between threads. The origin counted that as load, and closed senders with half its cores idle.
Frames now go into a mailbox that the holder of the turn empties, and a poll repeats its last orders, for up to 20 ms, rather than wait. Polls that want a keyframe still wait, since one may just have come.

These are single runs of 128 VP8 senders on four cores of a shared Zen 5 machine.

| Change | Its own gain |
|---|---|
| Sending by the outbox | The origin took 797 Mbit/s of 1,110, with its shards 79% busy. Viewers got 95% of their frames |
| The mailbox | It took all, with its shards 46% busy, and viewers got every frame |
| Converting each timestamp once when layers are compared | That function fell from 10.9% of the profile to 3.7% |
| Keeping only a chunk's bytes in the log | The collector fell from 15.2% to 9.7% |

## What is left

- A relay opens and orders what it receives on one core. With 128 streams of 8 Mbit/s and four edges, one of two relays took 58 to 72% of a core in all. Nothing limits what a relay subscribes to.
- When 128 senders start together, two or three were asked for more repairs than P7 allows. That was [traced and fixed later](bugs/keyframes-overflow-an-origins-socket.md).
- Seats still go by the average child's rate.
- All this ran on loopback, where the sender also pays for the receiver's half of the kernel. No real card was measured, nor one without offload.
