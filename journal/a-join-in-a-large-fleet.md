# A join in a large fleet

Code: `cmd/spillway/threads.go` and `garbage.go`, `control/fleet/sample.go`.

**Problem.** In `scale/breadth` a join took 3.4 ms of processor time at its edge and 2.0 ms at its door, and a door of `scale/event` took 3.3 ms. The target is 2 ms in all.
[Earlier looks](join-cost.md) were at a lone edge with its own door. **The target is missed.** A door takes about 30% less, and nothing that was kept changes an edge, which takes two thirds of a join.

## The floor

The four operations on P-256 take 0.21 ms on a quiet core, and nothing else is needed in principle. A door must also accept, read, call, answer and close: its system calls are about 0.15 ms in the profiles below.
With `net/http`, JWTs and MessagePack, a door that is never idle takes 0.25 ms for an offer that its edge refuses. So most of a door's 2 ms was not the offer's work. At 30 to 70 offers a second, each one finds the threads asleep and the caches cold.

## Where a door's time went

These are Go's profiles of four doors in each of two runs of 14ed9b3f, over the first 50 s of joins. They are in µs, divided by the joins that the scenario plans for that time.
Go's profiler does not show the runtime's monitor thread. `perf` gave it 270 of 1,730 µs at a door of a small fleet.

| Part | `scale/breadth`, 80 edges | `scale/event`, 396 edges |
|---|---|---|
| Collecting and sweeping garbage | 350 | 1,060 |
| Waking threads and putting them to sleep | 250 | 450 |
| The call to the edge, with HTTP/2's goroutines | 420 | 590 |
| The viewer's connection and `net/http` | 320 | 420 |
| Token and ticket | 150 | 120 |
| Placement, with a stack that outgrew 16 kB | 140 | 110 |
| The answer's other doors | 80 | 150 |
| Asking for loads, and gossip | 30 or more | 280 |
| **All, with the rest** | **1,950** | **3,500** |

Placement does not grow with the fleet, since it sees at most 80 candidates. The list of other doors did. It sampled every zone and then sampled the samples, and in these fleets each machine is a zone.
Its garbage, and gossip's, had a heap of about 10 MB collected twice a second.

**With no offers,** a door of the larger fleet took 95 ms a second in the half minute before the run, while 600 nodes were still meeting. A third was gossip's exchanges of lists, and over a quarter the collector.
A door of breadth took 43 ms a second in the minute of the surge and the faults, so a door that is quite idle in a settled large fleet was not measured. Nor was a real door with 1,000 nodes.

## On a quiet machine

`journal/separate-doors.sh` ran 8 edges and 8 doors at 60 joins a second each, on a quiet Zen 3 machine of 32 cores with `GOMAXPROCS=8`. Times are in ms a join, from three alternating runs of each build.
"With all else" does not take away what the node uses before and after the joins. Those seconds include the closing of viewers' connections, so the true cost at a door lies between the two figures.

| Build | Door | With all else | Edge | With all else | A door's memory |
|---|---|---|---|---|---|
| 0885d570 | 1.68, 1.76, 1.67 | 2.12, 2.20, 2.10 | 3.37, 3.37, 3.29 | 6.24, 6.36, 6.03 | 52 to 53 MB |
| Every change below, **with the two patches that were not kept** | 0.86, 0.85, 0.83 | 1.08, 1.10, 1.07 | 3.17, 3.20, 3.20 | 6.05, 6.28, 6.11 | 71 to 72 MB |

The first frame's p99 was 218 to 220 ms in all six. So even with both patches a join takes 4 ms. **The build that was kept was not timed on that machine,** nor in a large fleet. Its only figure is the last row of the next table.

## What each change gains

Seven doors with different changes served one crowd, at 24 joins a second each, on two busy Zen 5 cores with `GOMAXPROCS=5`. Each row adds to the one before. The figures are all of a door's time, so they compare only within a run.

| Change | ms a join, in three runs | Switches between threads | Kept |
|---|---|---|---|
| None | 3.00, 2.53, 2.83 | 54 to 61 | |
| Raw system calls on TCP, so that the monitor thread sleeps on | 2.25, 2.01, 2.24 | 28 to 34 | No |
| The heap may grow fourfold, by up to 48 MB | 2.07, 1.75, 1.87 | 24 to 31 | Yes |
| One thread, until the door uses 40% of a core or 8 goroutines wait | 1.72, 1.47, 1.71 | 16 to 18 | Yes |
| Whole TLS records from a connection's start | 1.65, 1.54, 1.67 | 14 to 21 | No |
| Calls without HTTP/2 | 1.45, 1.27, 1.41 | 15 to 17 | No |
| **What was kept:** the fifth row without the raw calls | **2.04, 1.82, 2.02** | 33 to 35 | Yes, but for the records |

**The raw calls gain 0.3 to 0.4 ms at a quiet door, and only 3% at a saturated one,** whose monitor thread backs off by itself. For that, 32 callers on the door's own core posted offers which the edge refused, each on a new connection.
In turn, the plain door took 296, 287, 264, 233 and 251 µs for one, and the raw door 270, 267, 253, 255 and 237. Side by side the raw door took 0 to 6% less in eight runs, but answered about a tenth fewer in seven, having a smaller share of the core.
With the callers on another core, the doors were half busy and no different. So they save time in ordinary running, and add next to nothing to what a door can take. That does not pay for 190 lines that repeat package `net`.
They were merged, and taken out again. [`raw-tcp.patch`](raw-tcp.patch) has them.

The heap and the one thread were timed apart only on top of the raw calls. One thread gains nothing in a surge either, by design. A surge's first 50 ms may have only that thread, which was not timed.

**The other doors** are now drawn by lot, with the same chances as before. `BenchmarkDoorsOfAnAnswer`, three runs each on a busy core:

| Zones | Before | After |
|---|---|---|
| 80 | 46 to 54 µs, 86 kB | 2.5 to 3.2 µs, 2.6 kB |
| 360 | 221 to 240 µs, 347 kB | 3.9 to 5.0 µs, 2.6 kB |
| 1,000 | 499 to 934 µs, 1,020 kB | 6.3 to 6.9 µs, 2.6 kB |

The fleets above have one zone, so this is in none of their figures. Placement also stops at the first edge with room when it only asks whether there is one, and copies less. That was too small to time.

## Calls without HTTP/2

[`circuits.patch`](circuits.patch), against 0afc244b, carries all calls over a framed TLS connection that callers write to themselves. The two ends choose it in the TLS handshake, so the last release is still called by HTTP/2.
It gains 0.2 to 0.27 ms at a door, and at an edge the two patches together gain 0.1 to 0.2 ms. That is a tenth of a join, for 700 lines of our own protocol beside the library's, under every vote and revocation. So it was not kept.
The pacts' stream could not serve instead: it has one call at a time, and an edge that wakes from a pause must learn which offers their doors have given up.

The patch passed the tests of `node` and `control`, and about 500 seeds of the schedules on doors, cuts, zones and upgrades. `e2e/upgrade` edits a function that the patch moves, and was not adapted.

**Unexplained.** In all three quiet runs with the two patches, and none of 0885d570, some edge judged itself busy and backed its reserve of heap: 265 to 271 MB against 110. The scenario lies at both thresholds for that. Whoever takes up either patch should trace that first. It also blurs the edge's figure.

## Wrong guesses

- That placement, or handshakes with hundreds of edges, made the large fleet's doors dear. Neither shows in the profiles.
- That huge pages would help a door's cold heap, or keeping stacks from shrinking: 1.10 ms without, 1.13 and 1.15 with, in one run.
- That small TLS records cost a write each. A connection outgrows them within its first few offers.

## What stands in the way

**The edge.** In breadth's first 20 s of joins, its profiles give these µs for each join. Pacts and the scheduler include steady work.

| Part | µs |
|---|---|
| Pacts: coding, sending and receiving, and their loop | 1,800 |
| The scheduler | 580 |
| The DTLS handshake, of which P-256 is about 280 | 500 |
| Reading the offer, the viewer's state, the answer and packing it for backups | 480 |
| HTTP/2's frames and goroutines | 300 |
| Collecting garbage | 300 |

The shard's checks, flights and first ticks come on top, and could not be told from its sending. Outside the pacts, our dearest steps take 40 to 60 µs each.
Not built, at 30 to 50 µs each: reading only the key of a viewer's certificate, writing gob's description of the DTLS state once, and writing tickets without `encoding/json`.

## The other interfaces

Medians in ms, from one run each, of 20 requests about sessions and 7 of the others. The small fleet had 3 edges and 20 viewers, on two busy Zen 5 cores, with both patches.
The large one had 80 edges and about 5,000 viewers on the quiet machine.

| Request | Small | Large, 0885d570 | Large, with both patches |
|---|---|---|---|
| `PATCH` of a session's layer | 10.5 | 6.5 | 16.9 |
| `DELETE` of a session | 2.0 | 4.7 | 4.1 |
| The same, if the viewer's goodbye has come first | 124 | It never did | It never did |
| `/streams/{broadcast}` | 1.6 | 1.6 | 1.2 |
| `/usage` | 10.0 | 13.1, and 91 at worst | 8.5, and 84 |
| `/sessions`; with `limit=1000` | 3.4; 2.2 | 12.2; 29.1 | 14.5; 21.1 |
| `/fleet`, which reuses a view | 5.0 | 1.3 | 1.4 |
| `/check`, which asks every node | 3.6 | 30.4 | 24.9 |

A `PATCH` took 2 to 24 ms in each of the three, so its medians say little. Nothing here grows faster than the fleet.

The worst gap is the late `DELETE`, and **it was not closed.** Going by the code, the edge has ended the session, but its backups still have it until their next renewal. So the door takes it for one that is between two edges, and asks all three up to three times.
No viewer waits for that answer. To be quicker, an edge would have to tell its backups at once of each goodbye, which adds messages just when a crowd leaves.

## What is kept of an offer

`TestAParsedOfferIsSmall` failed about 3 runs in 100, since an offer took 1,984 bytes of the 2,000 that it allows, and the runtime's own memory moves that figure by up to 90. Lines with equal formats now share them, which takes about 450 bytes off an offer for four streams.
