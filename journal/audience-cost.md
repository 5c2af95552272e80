# What the lab's audience costs

## The problem

A viewer of the mix cost the lab more than it cost the edge, so runs of 5,000 on 32 cores were often void, and the lab's lag showed
up as slow first frames. On machines, the lab and the machines' tunnel together carried only 750 thin viewers a core, and the records of a
collapsed run were too large to collect. The aims were half the cost on the mix, and several times less on the thin stream.
**Both were missed:** the mix costs a fifth less and the thin stream 13% less. The lag, and the records, were put right.

All figures are from four cores of a shared AMD EPYC guest, two for the edge and two for the lab. The same run's cost varies by a
third from minute to minute, so costs were compared by running two builds at once on the same cores. Nothing was measured on 32 cores.

## The profile

Shares of the lab's process, kernel included, in the steady state, to the nearest few points. They were taken after the first option below.

| | The mix | Thin (64 kbit/s) |
|---|---|---|
| AES-GCM | 18% | 6% |
| The rest of SRTP | 13% | 10% |
| Assembling and verifying frames | 21% | 13% |
| Reading and polling sockets | 14% | 25% |
| Sending feedback, with its delivery over loopback | 11% | 20% |
| Link model, timers, writing feedback, sleeping | 13% | 26% |
| The senders, a fixed cost | 10% | |

The mix pays by the byte. The thin stream pays for waiting: its profile is flat, with about 1% at the first load in each of some thirty
functions, because a viewer has left the caches by the time of its next packet.

## The steady cost

| Option | The mix | Thin | |
|---|---|---|---|
| Visit a viewer only as often as its round trip needs (2f9621c) | -9% | +3% | Kept |
| But read at once if its trains are far apart (3a2817c) | | -3% | Kept |
| A replay window that is a ring, not a shifted number (a03b01e) | Pion's was 4% | 3% | Kept |
| Fetch a viewer's cache lines side by side, all 295 that can be reached | -2% | -9% | |
| The same, with the 86 that a thin packet touches (26632a8) | -8% | -20% | Kept, and later removed |
| Visits gathered on a grid of 12 ms | +1% | 0% | |
| Sockets read in the order of their opening, viewers dealt in blocks | | 0% | |
| The IEEE checksum, for its AVX-512 loop | 101 ns a packet, not 82 | | |
| **All that was kept, with the ballast below** | 902 to 740 and 869 to 730 ms/s | 534 to 463 and 623 to 541 | 350 and 2,000 viewers |

The options that lost were changes of a few lines, and were not committed. The thin gains do not add up, probably because viewers lie
farther apart in a heap that is not being collected.

**Visits.** A viewer's clock already ran ahead of the real one ([audience-clock.md](audience-clock.md)). It follows that nothing it says in
answer to a packet is due at the server for a whole round trip, so the packet can lie in the kernel for most of that time, and one visit can
take two trains and a timer. What viewers send now waits on a wheel of its own, and leaves between visits. The server gets the same feedback,
and more punctually. With 500 viewers of the mix, twice each:

| | Before | After |
|---|---|---|
| Reports sent; their lateness in ms, median and p99 | 136,837 and 136,848; 4; 23 and 35 | 137,229 and 137,003; 2; 8 |
| NACKs and PLIs sent; the same | 9,717 and 9,809; 3; 30 and 47 | 9,524 and 9,461; 1; 7 and 5 |

The wait is deliberate, but it still counts as lag, so the limit of 300 ms is up to 30 ms tighter than it was.

**Footprints.** The usual cure for cache misses is to pack a viewer into one allocation. That would have bent five packages that the
server and the public client share, and could not reach into Pion, which has a quarter of the objects. A list of addresses, taken once by
reflection, stays inside the lab and cannot change a result. Its price is a list of field names that can go out of date unnoticed.

It was removed again; 2951a00 is the last release with it. It needed `unsafe` and the names of Pion's private fields, and measured by itself
it bought less than the table says. These are cores used by the lab, with and without it, in runs of 20 s on two cores:

| | With | Without | Saved |
|---|---|---|---|
| 400 of the mix, in turn | 0.70, 0.83, 0.84 | 0.79, 1.02, 0.92 | 13% |
| 3,000 thin, in turn | 1.02, 0.93, 0.99 | 1.11, 0.87, 1.04 | 2% |
| 300 of the mix, both builds at once | 0.54, 0.69, 0.68 | 0.57, 0.74, 0.74 | 6% |
| 2,000 thin, both at once | 0.71, 0.67 | 0.77, 0.72 | 8% |

Runs in turn differ among themselves by more than the gain, so the last two rows decided. They crowded the cores, and five of their ten runs
were void or failed, in both builds. The worst lag in turn was 53 to 83 ms with the footprints and 57 to 73 ms without.

**A tally for each worker.** The checker had 251 locks, each with its tally, shared by all workers, and every frame wrote to one. That
cannot show on two cores. It was changed on reasoning alone.

## The lag

4,000 thin viewers, the last 1,600 in 2 s, on two cores; three rounds in turn. A trace of the collector showed a cycle every half second
in the surge, each over 100 ms long, and the worst passes inside them. A join leaves about 190 kB of garbage.

| | Worst lag, ms | First frame p99, ms |
|---|---|---|
| Before | 297, 329, 261 | 1,156, 1,160, 899 |
| Visits as above; answers to offers and steps of handshakes keep their time | 174, 650, 131 | 493, 3,069, 762 |
| And twice as many threads as workers | 144, 226, 265 | 409, 642, 682 |
| **A ballast instead (6a65468)** | **98, 123, 89** | **333, 449, 353** |
| Both | 157, 245, 144 | 568, 2,593, 803 |

The ballast costs about 200 kB of resident memory a viewer, up to 2 GiB, and page faults are then 9% of a surge. Turning the collector off
under a memory limit would need the right limit for every machine and run. Spare threads were tried again on the mix, where they gave
quicker first frames and no less lag; with results both ways they were left out.

The kernel's table of open files doubles seven times on the way to 16,000 sockets, and each time held up new sockets for 16 to 38 ms. It is
now grown before the run.

Handshakes still share the workers' cores. At about 1.3 ms each, 700 a second beside a steady load saturate two cores, and then the lab lags
by up to a second, and says so.

## The records

A viewer who loses its edge every few seconds has no bounded account. Packing the fields more tightly would only have moved the limit, and
cost the records their plain JSON. Cutting each account short would hide violations. A shard cannot give the final verdict either, since it
knows neither when the senders paused nor how full the edges were. But those two facts can only acquit. So a shard that is over its share
judges some viewers, drawn at random, by the real rules without them, and keeps the counts and the earliest evidence. The figures are then a
sample's, which is why such a run is void.

## What is left, and wrong guesses

- I expected fewer visits to halve the cost of the mix. Visits were a small part of it. AES-GCM, the kernel's copy and the checksum are now a
  third, and a faster cipher would mean an SRTP of our own.
- Passes of 30 ms first seemed to save 38% on the thin stream. The run before had had the profiler on, and a busier host.
- The thin stream is now half kernel. Two designs were not built. Viewers of different edges could share a socket, which might save a fifth,
  but not with one edge. Packets that arrive in order could be held until the next report, which might save as much, but the
  lab would have to know which packets a browser answers at once. Together they would not make it several times cheaper.

# The second attempt: the cipher and the caches

The whole event needs 3,100 viewers and their edge on 8 cores, so the aim was 1.0 ms a second for a viewer of the mix. **It was missed:** on an idle
32-core guest, 2,000 viewers on four cores went from 1,527, 1,655 and 1,632 µs to 1,255, 1,159 and 1,269, in turn and against the same edge.
A thin viewer went from 300 to 140 µs. When all 2,000 of the mix moved at once, the lag was 721, 318 and 281 ms before, and 179, 212 and 188 after.

One build measured anywhere from 1,090 to 1,450 µs on the shared machine, so each change was run at the same time as the build before it, a core each and
450 or 600 viewers on it, and again with the cores swapped.

| Change | µs a second: without, with | |
|---|---|---|
| Open with the [vector cipher](vector-sealing.md), into one buffer for each worker (f420bc5) | 1,656, 1,323; 1,641, 1,288 | -21% |
| The heap on huge pages (5fd6497) | 1,025, 1,013; 1,332, 1,223 | -5% |
| Fetch a viewer's state ahead of its visit (7df5fc4) | 988, 812; 1,172, 1,096 | -12% |
| Read sender reports without garbage (318f0b4) | 1,044, 1,080; 1,119, 1,129 | Lost in the noise; it was 2.7% of the profile |
| Compare a frame with a verified copy, in place of its checksum (2bd6d66) | 1,005, 992; 1,004, 974 | -2%; removed in f986fb4 |
| Parse only the head of a padded header, and two small things | 962, 929; 939, 931 | -2%; not committed |
| CRC-32 by carry-less multiplication, from the standard library and from `klauspost/crc32` | 89 ns a packet against 101; 81 against 75 | Not used |
| **All that was kept** | 1,660, 1,172; 1,526, 1,075; 1,632, 1,148 | **-30%** |

Fetching ahead had been tried and removed above. It came back because `base/prefetch` now lets each type name its own hot fields, with no
reflection, and because the opener has taken Pion's private objects off the path.

A viewer now has 780 packets, 166 frames, 17 reads and 17 sends a second. What is left is flat:

| | Share |
|---|---|
| The kernel: reading; sending feedback, with its delivery over loopback; polling and sleeping | 14%; 13%; 8% |
| Opening: the vector cipher; headers and replay; Pion, for the tenth who are witnesses | 8%; 5%; 6% |
| The checksum; the rest of the checker | 8%; 8% |
| Assembling frames, with one copy | 9% |
| Timers, and writing and sealing feedback | 8% |
| Fetching ahead; the link model and the layers between | 4%; 9% |

Reading, sending, the ciphers and the checksum are 46%, so the floor is about 550 µs there. Getting near it would take a path that handles a whole train of packets
at once, beside the client's own, and then the lab would no longer test the client that users run.

**Wrong guesses.** I took the first profile, with the cipher at 36%, to promise a half. It gave a fifth: the witnesses keep Pion, and probably part of what was charged to the cipher was
the first touch of each packet, which moved to the next function. And I expected the comparison with a copy to be four times as fast as the checksum. It was twice, and
finding the copy took much of the rest.

# The third attempt: the floor, and whose cores they are

The whole event needs about 0.55 ms a second for a viewer. **That was missed.** The lab got 13% cheaper, and sharing the cores gave a machine more than that did.

## The floor

A profile of 3,100 viewers beside their edge, kernel included, at 1,070 µs a viewer-second. A viewer takes 830 kB in 780 packets, and sends about 20 datagrams.

| | Before | After | Could go? |
|---|---|---|---|
| The kernel: reading, of which half is the copy; polling | 18%; 2% | 20%; 2% | No |
| The kernel: sending feedback, with its delivery to the edge | 15% | 14% | No: it is a browser's |
| AES-GCM: ours; the standard library's, for the tenth who are witnesses | 7%; 3% | 9%; 5% | No |
| The checksum | 8% | 5% | No |
| The client and the checker around them | 47% | 45% | In part |

So the floor is about 0.5 ms on this machine: the event's figure would leave nothing for a client. No function in the last row has over 3%.

## Each change

One build's cost moved by a third from run to run, so two builds ran at once on the same four cores, with 800 viewers and an edge each.

| Change | µs a second: without, with | |
|---|---|---|
| Checksum a fragment as it is opened, with a vector CRC, and keep 72 bytes of it (c6b672c) | 1,152, 1,092; 1,200, 1,176 | -4% |
| Skip a header's padding; seal reports with the vector cipher; connect the socket; fetch parcels ahead (9ea5e33) | 1,104, 1,035; 1,083, 980 | -8% |
| Parse the usual header once; write reports and read truths by the word (2fcac13) | 858, 842; 906, 886 | -2% |
| Read at once unless trains are under 15 ms apart, while they may still be in a cache | 1,073, 1,091; 1,061, 1,069; 1,105, 1,083 | Nothing, for the edge either; not committed |
| Profile-guided optimization | 1,002, 969; 1,046, 1,004 | -4%, for 27 s more in each cold build and a profile to keep fresh; not used |
| **All that was kept** | 1,182, 1,027; 1,159, 1,019; 1,147, 1,006 | **-13%** |

The parts of the second row were not measured apart. The benchmark's own figure, which includes the senders, was taken in turn on a busy host: 1,293, 1,438 and 1,314 µs before,
and 1,114, 1,241 and 1,170 after. Its figure for a join ran from 1.0 to 2.1 ms before and from 1.3 to 2.6 after, which settles nothing.

**Condensing.** A CRC is linear, so a piece's remainder can be worked out before its place in the frame is known. The checker comes to the same 32 bits as before, and a test
holds the two ways equal on frames with one bit wrong. Witnesses still assemble whole payloads, so the client's copies stay tested.

**Not built.** Without epoll a viewer needs two blind reads for each report, which by the profile cost what polling does. One socket for many viewers would
need a buffer of hundreds of MB to ride out the lag that is allowed. A path for whole trains beside the client's might save 8% more.

## Whose cores

The records of the large runs put the worst lags in the loss burst, not in the surge. A keyframe is due for every viewer at once, so edge and lab are both busiest in the
same 100 ms, and with fixed parts one runs out while the other has time left. These runs had that burst on 8 cores, with three at once on one host; one run for each cell.

| Clean viewers; the lab's lag | 3,600 | 4,000 | 4,400 |
|---|---|---|---|
| Edge on 3 cores, lab on 5 | 38%; 87 ms | 35%; 156 ms | 39%; 115 ms |
| 4 and 4 | 23%; 2.8 s | 20%; 3.6 s | 3%; 3.3 s |
| Edge on 4, lab on all 8 | 32%; 239 ms | 39%; 206 ms | 37%; 131 ms |
| The same, the lab nicer by 10 | 86%; 435 ms | 78%; 360 ms | 58%; 452 ms |
| 8 shards, nothing pinned | 38%; 914 ms | 35%; 202 ms | 31%; 334 ms |
| **4 shards, nothing pinned** | 76%; 89 ms | 65%; 94 ms | 48%; 96 ms |

All are overloaded, on purpose; [machines.md](../docs/contributing/machines.md#how-many-viewers) has the loads that pass. More shards cost more, since a shard with time to spare makes more and smaller sends.
An unpinned lab that was nicer by 5 kept 98.6 to 99.9% of 4,200 clean, but lagged by 404 to 889 ms, and one such machine voids a run. 1f4a3a2 has that design for the workers, and 4340ac9 removes it.
Five or six workers in place of eight made no difference that six runs each could show. The runs in machines.md are those, a third with each number.

When 2,000 viewers moved at once, with the lab on four cores, it lagged by 178, 114 and 93 ms.

## Wrong guesses

- I expected the copies and the checksum to give a tenth. They gave 4%: a frame's blocks had been in the second-level cache, not in memory.
- I expected a third from all the changes, by adding up the profile's shares. Much of a share is a wait for the step before, and moves to the next function.
- I took the lab for the limit of a machine. With the cores shared it is the edge's round of keyframes, and the lab stays within its limit well beyond that.

# The fourth attempt: 0.8 ms

The aim was 0.8 ms a second for a viewer. **It was missed, and nothing measurable was gained.** 3,080 viewers of the mix shared 8 cores of Zen 3 with their edges. These are three alternating runs, in µs a second for a viewer, without the senders:

| Edges; shards each | The lab before | With the record of packet indexes fetched ahead | The edges, in all six |
|---|---|---|---|
| 1; 4 | 1,272 to 1,357 | 1,194 to 1,323 | 680 to 810 |
| 2; 2 | 1,295 to 1,381 | 1,271 to 1,332 | 765 to 850 |
| 2; 4 | 1,252 to 1,401 | 1,303 to 1,332 | 793 to 915 |

In a profile on Zen 5 that change took the check of indexes from 2.9% to 1.8%, which is inside the runs' spread. The rest is as flat as before:

| | Share |
|---|---|
| The kernel: reading; sending feedback | 14%; 12% |
| The ciphers, with the witnesses' | 16% |
| The checksum; the rest of the checker, for each frame | 3%; 8% |
| Timers and reports; fetching ahead | 5%; 4% |
| The proxies on the links from the relays; Go's scheduler | 3%; 2% |
| Some thirty functions that each packet passes, none over 2.5% | A third |

Not built, with the gain that the profile allows: a path for the packets in the middle of a frame, 5%; proxies that pass whole trains, 3%; connected sockets, 3%, which cannot hear a backup.
Together they would not reach 1.1 ms. What does move the lab's cost is the edge: [fewer and longer trains](sizing-the-event.md#the-runs) make it cheaper by a third.
