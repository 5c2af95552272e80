# The lab on many machines, and a narrow path without privileges

## The problem

Two kinds of failure could be shown only with scripts outside the lab. An edge's collapse needed network namespaces and `tc`. And the one layout that carried
400,000 viewers, with each shard on its edge's machine, needed a launch script for each machine; in its run at the full bitrate four records could not be collected, so there was no verdict.

## A narrow path

| Option | |
|---|---|
| Namespaces and a token bucket in the kernel | The most faithful: HTTP and the feed share the path, and the queue's work falls on the edge's core. But it needs Linux, user namespaces and the `ifb` module. Not built in |
| A UDP proxy before the edge | Two more system calls for every packet of a run that is already short of cores. Not built |
| **One queue for each edge, inside the audience** | Built. It costs a lock for each packet, and viewers are read at once, not once a round trip |

Workers read their sockets in turn, so packets reach the queue up to a few milliseconds out of order. The queue's clock therefore never runs back: otherwise
a late worker's packets would seem to have waited, and be dropped on an idle path.

Against release 0.4.0, one run each: `overload/surge` gave 5,858 moves from healthy edges and 57% frozen time, `steady` 301 such moves, and `https-rush` left none of the first 300 clean.
`kill-one` broke P4 55 times and sent 1,051 viewers from the healthy edge, but recovered within 9 s, where the kernel's version stayed down for 40 s or more. Its edges use
only a third of their core without the queue's work. With 3,000 viewers it was deeper (1,874 violations), but void on three cores, and recovered as soon.

## Machines

**No machine talks to another but through the product.** Each reads the same list and seed, and works out the same fleet, targets and audience. So
`the busiest edge` cannot be a target, and others are drawn beforehand. Speeds are measured by a command of their own and written into the list, for the same reason.

**Viewers are dealt by the golden ratio,** group by group in order of arrival. Random dealing could put a machine of 3,100 up to 5% over its share, and the surge 14%.

**Confined viewers are not told of other doors.** A door names a far one second, in case its zone is lost. Each viewer who followed that would pull 6.5 Mbit/s over a network that
passes 400, and sixty of them would cut off their machine's feed. A door may still seat a viewer elsewhere, which the report counts.

**In breadth, half of a failing edge's viewers cross before the fault, and half after.** If all 5,000 sat beside it, they would all have to cross afterwards: 105,000 packets
a second. A spare edge on that machine would take 3,000 handshakes at once, which is what made the earlier run void. Half each way keeps both at 53,000, and needs no spare.
The price is that witnesses, who must not cross, sit where no edge fails; only `scale/event` and `scale/tree` judge a failover on the wire.

**Relays are chosen by a hash, which is too uneven for slow machines.** The feed is 34.4 Mbit/s a child on the wire, so a machine that sends 400 has room for eleven. Computed for
156 edges, the busiest of 24 relays has 13 children, and 15 after a relay's death; with 36 relays, still 12 and 14. Edge names that hash evenly, given as `names`, make it 8 and 9.

**A run is judged with whatever came back.** A missing record, or a shard that gave up, makes it void, with the figures of the rest. A viewer of the mix takes 80 to 110 bytes.
`check` took 53 s and 1.5 GB for 403,000 viewers, made by copying one machine's record 130 times.

## Rehearsals, in namespaces on one machine

| Run | Outcome |
|---|---|
| `event`, 500 viewers, 4 machines | Every promise kept; gap p99 1.3 s; no session crossed. 93% clean, since one machine's viewers failed over up to four times |
| `breadth`, 1,500 viewers, ten edges, origins and relays on one machine | Collapsed. That machine had 340 Mbit/s to send through 400, and the faults struck nine of the ten edges. `up to` now takes a tenth of a tier at most |
| `breadth`, 1,600 viewers, 13 machines | Every promise kept. But in the loss burst 7% of viewers asked to leave a healthy edge: six packets in a row are 600 ms of the thin stream |
| `tree`, 38 nodes, 11 machines | **Broke P1 and P2** at one witness of 180, whose session crossed machines: a keyframe's first packet came after its ninth. The likely cause is the namespaces' network, which can reorder between cores; that was not shown |
| 3,100 of the mix and three edges on 8 cores, 56 s | Every promise kept, lag 162 ms. The audience took 3.6 to 4.4 cores and the edges 2.4 to 2.8. With 1,450 moves at once the edges' three cores were full, and the gap p99 was 2.8 s |

## What the large runs' records showed

**The witnesses' holes were the tunnel's.** In the records of 234,000 and 400,000 viewers, every one of the recorded flaws was at a witness who had had a session on another machine.
Overloading 8 local cores gave none, in any of some fifty runs, nor did a collapse on two cores with a lag of 7 s. One earlier run, of 19,000, had a hole at a witness whose sessions were all
local. Its edge was also sending into a full tunnel; the likely cause is the send buffer that all of a shard's viewers share, and that was not shown.
Drops in loopback's backlog reach no socket's counter, so a machine now counts those too, and they make the run void.

**So a confined audience's doors keep to their zone,** with `--zone-only`. The lab could have refused such a grant itself, but no browser would. An operator whose sites are joined by
thin links needs the same setting. The judge weighs that door's refusals against its own zone.

**Nine shards "lagged at their start" because they were not ready.** The command reached them 5 s before the start, and they dealt out 234,000 viewers only after the nodes had found each other.
That now goes on meanwhile, and the machine says how early it was.

**The records were not too large for their room.** It was 950 kB a machine, and they were collected in a batch that allowed 820.

**The speed is now that of the real thing.** The old test sealed, sent and opened trains in a loop, and left out the feedback, the planning and the client, which are half of the cost.
The new one runs an edge and 250 viewers a core. A full edge makes fewer sends, so a machine carries about as many viewers as that figure says with all its cores, in spite of the keyframes' peaks.

**A full origin link does not recover.** In a rehearsal that starved 23 nodes on six cores, the relays stalled for a moment and eight edges fell back on the origin. That filled its
400 Mbit/s, so the relays lost their feed, and the edges stayed. It lasted until the origin was killed, 50 s later, and began again at the next.

**The rehearsal found a fault that no shorter run had.** Once shards read the feed, a step took eight trains and stopped. The lab's link, which the event puts before every edge, passes
datagrams singly, so edges with over 32 sessions on a shard fell behind by 300 ms a second and lost their parents. It is fixed in 676833c. The starved rehearsal above had that build too, with few shards so crowded.
After the fix, 1,800 viewers on two machines of three edges kept every promise. The worst lag, 221 ms, came when an edge's viewers moved: the cores are then full for most of a second, and a worker gets under half of one.
