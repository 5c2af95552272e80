# Zones that are far apart

## The problem

The lab delayed only media between zones, and the simulation of whole fleets had no zones. Both now delay and lose calls and gossip too.
All figures are for three zones with 1% loss each way between them. Times between zones are round trips.

## What broke, and what each change gains

The first three are from `treesim`, with 900 chunks a second and four seeds. Each was measured on top of those before it.

**Links of 600 ms never came up,** although that is the stated limit. A round trip of 602 ms counted as a pause. The bound is now 650 ms. A dial whose handshake was slow also gets a second for its Hello, which was not measured by itself.

**A lost repair cost a second round trip.** That happens to 2% of holes, and so every few seconds. On a link of over 225 ms, a child now asks for each new hole twice, 40 ms apart. That costs as much traffic again as the link loses.

| Round trip | Furthest behind live in 20 s, before | Asking twice |
|---|---|---|
| 300 ms | 862 ms in every seed | 506 ms in two seeds, and 862 ms in two |
| 450 ms | 1,277 to 1,318 ms | 733 ms in three seeds, and 1,276 ms in one |

**Both of an edge's relays were in its own zone.** When they lost their parents, the edge had to dial another zone, which takes four round trips. It now keeps a *reserve* link to one relay there, if that is over 160 ms away.

| Round trip | Longest stall, before | With a reserve |
|---|---|---|
| 200 ms | 1.3 to 2.3 s, with frames lost | 0.5 to 0.8 s, none lost |
| 300 ms | Up to 3.1 s, with frames lost | 0.8 to 1.0 s, none lost |
| 600 ms | See below | 0.9 to 2.0 s |

At 450 and 600 ms that test had shown no extra stall before, which I first took for good news. The likely cause is that edges never left the far origin that they had dialled at their start:
a near relay waits for repairs, so it trails a far parent's offers by over 300 ms, and never counted as fit. An edge now ignores the offers of a far standby, and allows a near relay one far round trip while it feeds from afar.
With that, edges at 600 ms also stopped turning unfed with no fault, as they had in three seeds of four.

At first far relays got that allowance too. An edge whose reserve was in a third zone then stayed there, 0.97 s behind live or more in six seeds of eight. Without it, it finds the sender's zone, and is 0.51 s behind in seven.

A reserve costs a standby's beats. In a fleet that sends streams only where they are watched, the far relay also carries the edge's streams.

**Gossip gave up living members.** With 44 nodes 600 ms apart, in two minutes, four seeds:

| Probes | Suspicions | Members given up |
|---|---|---|
| memberlist's LAN profile | 69 to 80 | 1 or 2 |
| 700 ms for an answer, 1.5 s in all, five helpers | 0 or 1 | 0 |

Only nodes with `--zone` use the second, which by its settings gives a dead node up a second or two later. memberlist's WAN profile was not tried: it would take 30 s or more, longer than the tree waits for a sign of a split.
More retransmissions would hide the false deaths but keep the suspicions, whose traffic grows with the fleet.

**`status` waited 1.5 s for a node,** and a first call takes three round trips. It now waits 3 s for a node of another zone.

## Forward error correction

All that still left a zone 1.1 to 1.7 s behind live when its relays failed, at 300 ms. Its backlog is some 600 chunks, so at 1% of loss it always lost a few, and each round of repairs took 0.4 s.

| Option | Verdict |
|---|---|
| Send every chunk twice | Not built. It doubles the traffic, and one chunk in 10,000 still waits, which is one every 4 s of the Tidewater streams |
| Skip to the next keyframe | Not built. It trades being late for a moment for a freeze of up to 2 s more |
| Parity for each publication, made once at the origin | Not built. A thin stream has one or two chunks in 50 ms, so 2,000 of them would pay 100% or more. It would not cover repairs either |
| **Reed-Solomon parity for each link** | Built, on `klauspost/reedsolomon` |

A block has up to 48 chunks of any streams, and ends before each beat, so it needs no timer. It has two to five parity symbols. Chunks ignore trailing zeros, so no length needs protecting.
A new link starts with parity, since a reserve has carried nothing by which to know its loss. A link that delivers 20,000 chunks in a row goes without. Asking twice for each hole is gone, and each request goes in two copies instead.
The child still asks for a hole 10 ms after it sees it, so that a burst which parity cannot mend costs no more than before.

The second change is a *hedge*. An edge asks its reserve for chunks once its relay, or the origin behind that, has been silent for 175 ms. It decides which relay to keep later, as before.

These are the edges' greatest lags behind live in `treesim`, over 12 seeds for each round trip.

| | Before (fewer seeds) | Parity | Parity and the hedge |
|---|---|---|---|
| 300 ms, no fault | 506 to 862 ms | 172 to 181 ms | The same |
| 300 ms, the relays die | 1.1 to 1.7 s | 687 to 736 ms | 639 to 735 ms, and 929 ms once |
| 300 ms, the relays lose their parents | | 827 to 962 ms | 623 to 724 ms |
| 600 ms, no fault | 960 ms or more | 322 to 331 ms | The same |
| 600 ms, either fault | | 1,127 to 1,388 ms | 1,073 to 1,335 ms |

In one run of `faults/far-zones`, P6 was then kept for all 300 viewers, and the longest added delay was 795 ms. `BenchmarkLink` took 0.3 µs a chunk at the parent, and 1.1 µs for both ends, in one run on a busy machine.

## Cold connections

A door's first call to an edge takes three round trips. At 600 ms, three of four newcomers whose own zone was full started late in one seed, and the one that we traced had waited 2 s for its answer.
With up to 24 edges, a door that gets offers now asks each far edge for its load once a minute, which keeps the connection open. That seed then passed. `zones-full-at-home` had failed 4 seeds of 4, and then passed 16 of 16.

## What is left

- A viewer whose whole zone is lost needs about six round trips to join another, after 1.2 s to notice. That keeps P5 at 300 ms, and took up to 5.6 s in one traced run at 600 ms ([the bug](bugs/join-across-600-ms.md)).
- At 600 ms, a zone whose relays all fail still falls 1.1 to 1.3 s behind for a moment ([the bug](bugs/late-after-a-far-failover.md)).
- `faults/far-zones` keeps all seven promises, and still fails: no backup covers the sessions of a zone that is lost whole ([the bug](bugs/a-lost-zone-is-not-covered.md)).
- A door waits 200 ms for the other origins' latest timed message, and for an edge's word that a viewer never connected. From further away it goes without. That was read from the code, and not run.
