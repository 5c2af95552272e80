# Where the event's time goes

This is `scale/event` on 25545e70, with 365,200 viewers on 332 edges, 46 relays and 2 origins. [The rule for its size](half-a-million.md#the-event-at-full-size) was fixed beforehand:
256 guests are the most that their network joins well, and `fit` left out 42 of them, so this is 91% of the full size. Each of 166 guests of 8 cores held two edges, a door and 2,200 viewers. The pilot's guests were Zen 5; we did not read these ones' model.

**The run is void, since seven shards lagged by up to 635 ms, and it failed.** 53.16% of the viewers were clean, and every promise but P3 broke. Every flaw on record was on a wire, and none at a decoder.
Everything from 76 s on is marked by [one bug](bugs/old-loads-single-every-edge-out.md), which has since been fixed. There was no machine time for a second run of this size.

## The table

A live event lasts as long as its sender says, so the whole has a cost and not a duration. With all seated, from 72 to 76 s, the edges sent 2,427 Gbit/s on **358 cores. The limit is 180,** so they took 2.0 times that.
The limit is the benchmark's floor, which only seals, sends and reads feedback: 493 µs for a viewer's second on Zen 3, times the audience. Newer cores lower it. Edges that are half empty tick more often. Later, with the audience on about half as many edges, it took 266 cores, or 1.5 times the limit.

`spillway-lab check --phases` gives the rest. A machine is through a phase when its last viewer has all its pictures. The shares are of those machines' cores until 90% were through, from the kernel's counters.
*Computing* and *sending* are the edges' time outside and inside the kernel. *Others* are the doors and the guests' tunnel. No machine spent a measurable time on its disk.

| Phase | Viewers who waited | Their wait: median; p99 | Its limit | Machines through: half; 90%; last | Computing | Sending | The lab's viewers | Others | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| 85% join in 60 s | 310,302 | 237; 327 ms | 160 ms | 60.23; 60.27; 60.49 s | 7% | 11% | 17% | 5% | 2% | 58% |
| 15% join in 10 s | 54,673 | 247; 355 ms | 160 ms | 10.22; 10.27; never | 10% | 17% | 31% | 6% | 2% | 35% |
| Two edges are killed | 1,895 | 1.86; 2.08 s | 0.1 s | 1.95; 2.08; 2.08 s | 9% | 10% | 25% | 6% | 1% | 50% |
| Two edges restart | 1,997 | 1.31; 1.42 s | 0.1 s | 1.41; 1.44; 1.44 s | 16% | 12% | 25% | 8% | 2% | 38% |
| 8 s of loss and keyframe requests | 365,193 | 1.15; 2.88 s | 40 ms | 9.02; 9.58; 11.75 s | 12% | 12% | 30% | 6% | 2% | 39% |
| 6 s of loss into all edges | 7,855 | 0.36; 1.73 s | 2 ms | 4.58; 6.22; 7.31 s | 9% | 10% | 30% | 3% | 2% | 44% |
| Eight edges fall silent | 10,996 | 2.40; 3.33 s | 0.1 s | 3.79; 3.96; 3.96 s | 11% | 10% | 22% | 12% | 1% | 44% |
| A relay at the top of the tree dies | 338,291 | 463; 631 ms | 20 ms | 0.88; 1.65; 2.96 s | 10% | 11% | 32% | 4% | 2% | 41% |
| The active origin dies | 363,972 | 759; 983 ms | 0.1 s | 1.06; 1.49; 9.18 s | 10% | 9% | 23% | 4% | 2% | 52% |

The limits count round trips, of 40 ms to a viewer and 2 ms between machines. A join takes four: the offer, ICE and two of DTLS. A repair takes one.
A failover takes one to the viewer, one to a sender and a frame or two, if the death were known at once and the sender could be asked. A relay's death takes one between machines and a frame.
A gap counts from about 0.3 s, so the rows for loss and for the relay leave out those who waited less. The edge that was paused at 94 s had been emptied by then, and has no row.

## Why the last ones were last

| Phase | The last machine |
|---|---|
| The first joins | It was like any other. The long tail is 0.2 s |
| The surge | A fault. An edge was killed during one stock player's handshake, and another restarted during a second's. Both were told so within 1.5 s, and never ask again |
| Loss and keyframe requests | A slower machine, and more work. Its host stole 12%, and its door took 8% for viewers who were being moved for nothing |
| Eight edges fall silent | More work. Those edges held their whole machine's audience by then, and their doors took 12% |
| The relay | Waiting for others. It was 40% idle, and nothing was stolen, so the time went to finding a new parent |
| The origin | A slower machine. Its host stole 22%, its viewers asked again, and its door took 20%. Its edges waited 4.5 s for a core for each second that they ran |

## What that says

**The machines mostly waited,** so the gains lie in how they coordinate.

1. The worst was the false verdict in the loss burst. We fixed that first, as below.
2. A join is within twice its limit: 48 ms for the offer, 153 for the handshake and 48 for the last of the pictures.
3. A failover is not, and **what stands in the way is P3.** In so large an audience somebody always wants a keyframe. The game's lowest layer was asked about every 2.3 s through all the joins, so a dead edge's viewers seldom find a request to spend.
   They wait for the next keyframe: 1.86 s here, against 0.6 s for the same fault with 10,050 viewers. Before that come about 0.25 s in which a killed edge is noticed, or 0.8 s for a silent one, [so that a short stall moves nobody](bugs/paused-edge-costs-more-audio.md).
4. An edge's threads waited for a core about as long as they ran, 60 to 123%, on machines that were a third to a half idle. A frame falls due for both edges and for the lab at the same moment. That is the test bed's, since real viewers have machines of their own.
5. A door took 3.3 ms of a core for each offer, against 2.2 ms in a fleet of 8 edges and about 1.2 ms for an edge's whole join. It is what fills a machine when its viewers ask again. We have not profiled it.

## After the fix

**The question.** Does the fix hold on real processes? Loads are that old only beyond 128 edges, each of which takes 37 Mbit/s and a share of a core before its first viewer.
So the smallest fleet that answers it has 67 guests of 2 cores, with 150 viewers each, and 18 relays. They ran the build before and the build after, once each, with `--edge-shards 1` and without `fit`. That took 17 core-hours, and the large run 197.

| `scale/event`, 10,050 viewers on 134 edges | 25545e70 | 6e26a97f |
|---|---|---|
| Verdict | Void: two shards lagged. P6 broke | Valid, with every promise kept. It missed the share of clean viewers |
| Edges degraded in the loss burst | 12 | 0 |
| Moves from an edge that no fault had struck | 1,065 | 1 |
| Clean | 72.21% | 96.50% |
| Not clean: froze; low bitrate | 2,524; 269 | 46; 306 |
| Viewers with a gap in the loss burst; its median | 7,171; 671 ms | 2,130; 567 ms |
| Machines through the loss burst: half; 90%; last | 7.46; 8.11; 9.31 s | 7.70; 8.13; 8.68 s |
| Machines through eight edges' silence | 1.72; 2.61; 2.61 s | 1.59; 1.63; 1.63 s |

We take the low bitrates for edges that waited for one of two cores, and lowered layers. That was not traced.

## Other findings of the large run

| Finding | Outcome |
|---|---|
| P1 broke 1,404 times, by SRTP indexes that seemed to be used twice | [The lab had misplaced them](bugs/index-tap-misplaces-a-returning-edge.md), as far as the record can show |
| P2 broke 175 times on the wires of eight of our own clients. Each had migrated, and also asked a busy door, whose session began with frames that the migrated one had just sent | No decoder got them twice |
| The active origin's machine sent a quarter of its usual traffic at 81 s, as the hand-overs ended. It was 85% busy, and the origin itself used 0.4 cores | Not traced |
| A machine's time jumped by hundreds of cores in one second | [The lab's spinners had died](bugs/spinners-die-with-a-thread.md) |
