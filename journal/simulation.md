# Simulating the whole loop

**Problem.** Spillway's worst failures came in a rush, and each was a loop: a door, an edge and a client each did something sensible,
and together they collapsed. Only the tree ran in virtual time. With the shedder and the lowering of layers disconnected, every test
still passed. A collapse took 8 idle cores and a minute to show, and showed differently each time.

## Which design

| Option | Seams in the product | Outcome |
|---|---|---|
| One event loop over state machines | Placement, the door, the shard, the handshakes and the links all rewritten as machines | Not built. It would be the fastest, but the faults were in the glue (goroutines waiting for a thread, HTTP, retries), and the loop would have replaced just that with a model |
| `testing/synctest` over in-memory sockets | Sockets | Built first. Three runs of one seed on one thread gave three different outputs: `select`, maps, timers and `math/rand` draw from the runtime. And a goroutine that waits for a mutex stops the clock for good if the holder sleeps, as any does that is charged for its work |
| The same, with seeded sources passed through every package | Sockets, and every use of `rand`, of a map's order and of `select` | Not built. Any later change could break it unnoticed, and `net/http`, memberlist and Pion cannot be changed |
| **The same, with a dozen lines of Go's runtime changed by `-overlay`** | Sockets | Chosen |
| WebAssembly under a host with a virtual clock | Sockets | Not built. It needs no patch, but has no AES instructions, and needs a second runtime |

The overlay turns off preemption, gives the runtime's random numbers a fixed sequence, and lets time pass while a mutex is awaited.
Each edit must match Go's source exactly once, so a release that moves one gives a clear error and no wrong result. The price is a second build of the standard library
and all dependencies, about 100 core-seconds with a cold cache. A test runs seeds twice and compares the whole output.

The product's one seam is `host.Host`: listen, dial, bind, and the processor's clocks. The send path pays one branch for each batch. An interface there would have
moved the shard's read closure to the heap. Each run is a process of its own, so nothing lazily initialised carries over, and killed nodes need never be stopped.

**Cryptography has no seam.** We had expected handshakes to dominate. In a profile of 15 small runs DTLS was 10%, TLS 3% and SRTP 3%.
The overlay [later replaced](#thousands-of-runs) the public-key operations, which needs none.

## The model

Work costs nothing by itself, and is charged at the sockets: a train, a datagram read, a flight of a handshake, a connection, a request. One core is shared by three threads.
Work waits in line for a thread, and one that has held it for 10 ms goes to the back, which is how a shard is starved by joins on a real node. A busy shard then gets nine times another thread's share, as the program arranges.

| Wrong at first | Seen as | Now |
|---|---|---|
| Slowing the whole core made a small world | The tree's heartbeats would have taken a third of it | Only media is weighted: one packet stands for many |
| A shard that woke went to the back of the line | | It goes first, as a goroutine that a timer wakes does. It changed no verdict |
| A dozen viewers an edge were enough for every resource | An edge never learnt its path | Those worlds have 60, and are drawn less often |
| Any reason excused a wait | A collapsed path passed, since clients said `link-too-thin` | A client's own reason counts only when it is true |
| One timer, moved forward for each earlier event | 15% of a large run went on the runtime's rebuilding of its timer heap | A new timer for each, and the old ones ring in vain |

The model showed a fault before it ran: a shard took the time before its flush, so the kernel's sends were not counted as busy.

Not modelled: more than one core, TCP's windows, ICE over TCP, sound, and the time that a goroutine takes between sockets. A paused process's timers go on firing until each goroutine next uses a socket.

## The collapses, on the old rules

The old rules are those of cb59949, with the seams added and the flush counted as busy. Full size, seed 1, viewers with a picture:

| Schedule | On real processes | Simulated |
|---|---|---|
| `collapse-kill-one`: 1,400 on two edges, one down for 2 s | Nearly everyone lost the picture, mostly for 40 s or more | Under 180 for 15 s, and at worst 6. All were back after 27 s. All 710 on the healthy edge lost it |
| `collapse-surge`: 640 join 440 on a path short of packets | Hardly any of the 440 had a picture for 20 s | All 440 stood for over 3 s. From 20 to 440 of the 1,080 had a picture in any second, and it had not ended after 30 s |
| `collapse-steady`: 300, no fault | The learnt rate climbs and evicts; at worst 36% watch | The same cycle, about every 12 s. 235 lost the picture, and at worst 72% watched |
| `collapse-https`: 8,000 in 10 s beside 300 (RSA) | The 300 got 29% of their frames | Under 35 had a picture in any second; 6,578 had neither picture nor reason |

The first run of each showed it, with the sizes of the real cases. Only the edges' costs were chosen: three times the measured ones for `kill-one`, whose real edges share a core with each other and their queues.

The small schedules, seeds 1 to 20, and how many failed:

| Schedule | Old rules |
|---|---|
| `surge-bits`, `surge-packets`, `handshake-rush` | 20 each |
| `silent-sessions`: seats held by closed tabs | 20 |
| `hiccup`: a pause of 0.6 s | 18 |
| `even-out`: an edge restarts beside an overloaded one | 14 |
| `surge-processor` | 7 |
| `surge-seats`, `surge-stated-bits`, `medley` | 3, 3, 2 |
| `calm`, `edge-fails`, `all-edges-killed`, `tree-fails` | None |

## On the new controller

A small run takes 0.1 to 0.4 core-seconds. CI's 900 or so take about 4 core-minutes on a busy machine, a quarter of it for two at full size. We had aimed at thousands in three:
the profile is flat, and what is left is the product's own work. With 300 seeds of each of CI's twelve small kinds, 4 of 3,600 failed, all in `edge-fails` and `medley` on a path that must be learnt.
Any change to the product makes every seed a new run, so such a failure can appear after an unrelated commit. It is still a fault, and its seed shows it.

These were as strict, failed, and were not run by CI. Seeds 1 to 30, at commit bcaf662. For those on a path that must be learnt, see [what became of them](measuring-the-path.md#what-each-step-gained).

| Schedule | Failed | What happens |
|---|---|---|
| `surge-packets`, `swell-packets` | 19, 10 | Gaps over 3 s, and starts without a reason. The path is learnt from feedback that the same queue drops, and by then several times its capacity may be seated |
| `squeeze-bits` | 7 | Gaps over 3 s. After shedding, so few viewers are left that we think their votes are too few; that was not traced |
| `surge-bits`, `even-out-learnt` | 4, 3 | Starts or gaps over 3 s, while the path overflows |
| `surge-processor` | 5 | A crowd is seated before its price is known, and the excess is shed: frames fall to about 80% of their peak |
| `fill` | 1 | `full` at half a core. Joiners' catching up seems to be put down to few seats |
| `calm-learnt` | None, but some on earlier builds | One keyframe's overflow set a limit far too low |
| `newcomer-flood` | 3 of 16, a little earlier | At six times the joins that a core can do, a few starts take over 3 s |
| `collapse-surge` | 2 of 2 | No longer a collapse, but 11 and 56 of the first 440 stand for over 3 s. Here the refused crowd's HTTP shares the path |
| `collapse-kill-one` | 1 of 2 | The healthy edge's viewers keep their picture; 111 of the dead edge's had neither picture nor reason within 5 s |

`collapse-steady` and `collapse-https` pass.

### What it found while the controller was being written

| Schedule | Fault |
|---|---|
| `surge-processor` | A saturated shard's time stays at one core while seats grow, so a seat's price fell, and five times the capacity was admitted |
| `handshake-rush` | The budget's bursts let in over a second of work at once, and the shard waited behind it |
| `surge-stated-bits` | Viewers who had closed their tabs lost their seats and were still sent the top layer, which filled the path for 8 s |
| `spread` | An empty edge took its first viewers' reports, which were not yet due, for a choked path. Two edges of five stayed at a tenth of the others' load |

`spread` first had 2,000 viewers and a margin of 5%, which chance alone exceeded on seed 1. At the headline's 5,000, with 4%, it found the last of these.

### Disconnecting each part

One at a time, where it is wired in, and with the first test that then failed:

| Part | Fails |
|---|---|
| Lowering layers | `squeeze-processor`, 6 of 6 |
| Refusal for want of room; the processor's prices | `handshake-rush`, 6 of 6 each |
| Shedding | `squeeze-processor`, 9 of 60 |
| Hand-over | `even-out`, 14 of 30 |
| The stated bitrate | `surge-stated-bits`, 6 of 6 |
| Learning the path; pacing to it | `swell-bits`, 3 and 2 of 3 |
| Freeing silent seats | `silent-sessions`, 6 of 6 |
| The budget for connections; the growing `Retry-After` | `handshake-rush`, 2 of 3 and 2 of 2 |
| The budget for offers, and for seats; its calibration | `newcomer-rush`, 2 of 2 each |
| The bound on TLS handshakes in flight | `collapse-https`, 2 of 2 |
| The shard's renewal of its time slice | `handshake-rush`, 1 of 3 |
| The longer tick; the path's overhead; a limit's lapse; skipping when behind | Unit tests of `edge/overload` and `edge`. No schedule noticed |
| Holding back surplus viewers | No schedule; a unit test of `edge` was added for it. On a core squeezed to a quarter, the oldest third stood for over 1 s in 3 runs of 60 without it, and in 4 of 150 with it |

## Thousands of runs

We wanted runs several times cheaper, and got **1.5 to 1.7 times**. Thirty runs of ten kinds took 5.3 and 4.1 core-seconds before, and 3.1 and 2.8 after, in alternation on one core of a busy machine.
No function had over 4% of the profile, so the gain is many small ones. Their shares are from the profile before; they were not timed one by one.

| Was | Share | Now |
|---|---|---|
| Signatures and key agreement, for DTLS and for calls between nodes | 14% | Stand-ins of the right size, by the overlay. The model charges for them anyway |
| Locks of channels and timers, and the search for an idle P | 9% | Skipped, since there is one P |
| A new timer, a goroutine and a channel for each instant | 7% | Timers are reused, and run the events themselves. A wait that keeps moving books one event |
| A garbage collection every 5 s | 6% | After 300,000 events, which a small run never reaches |
| Growing stacks | 5% | They start at 8 kB. That costs the largest runs about as much in page faults |
| A copy and two closures for each datagram; 64 kB of tables for each packet of gossip | 28% of the bytes allocated | Reused |
| Compiling the pattern for a holder's name, and reading the system's file types | 9 ms a run | The first slowed every start of the real program too, and is gone from it |

What is left is the product's own work: shards, the tree, HTTP and Pion's state machine, at about 8 µs for each instant at which anything happens.

| Not built | Why |
|---|---|
| Forking a world once its first viewers are seated | The only way that we saw to several times, since seating is over half of a short run. But the copies would share their world, and the faults found so far came of odd worlds, not of odd moments |
| Fewer viewers, frames or seconds | An edge learns nothing from less |

CI now runs over 2,000, in about 5 core-minutes, at the lowest priority beside [the tests that mostly wait](ci-time.md). The small kinds were multiplied alike, so their mix is the same.

**More seeds found rarer faults.** On the day's builds between one and two runs in a thousand failed, and mostly the same seeds from build to build, since a seed fixes the world.

| Seed | Fault |
|---|---|
| `calm` 136 and 768 | A burst of joins is placed 11 to 5. An edge's advertised seats fall from the default to its estimate within its first second, so a door compares its own fresh 7 of 13 with another's stale 3 of 900 |
| `medley` 88 | The same kind, on paths: two edges had learnt their limits, and the third was sent their whole crowd, 231 on a path for 64 |
| `even-out`, 7 seeds of 70 | A new bound of 1.2 s on a mover's wait also applied to its wait for the path. The seventh mover was told `full` at 48% of the path. Fixed |

The first two are open, and do not fail on every build. An edge that advertised its stated seats until it was short passed 1,000 seeds of `calm`, against one failure without, but hand-overs need the estimate.
