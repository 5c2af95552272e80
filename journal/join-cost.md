# What a join costs

A kickoff brings 200 joins a second, and an edge's death a thousand at once, onto cores that are busy sending. A heap
profile showed about 200 kB allocated for each, so the guess was that copies of the offer were the cost.

They are not. All figures are from a 32-core AMD EPYC guest that was busy with other work; they show sizes only.

## Where the time goes

`spillway-lab bench --only joins --scale 0.4`: 960 joins in 8 s on one core, each with a browser's offer for four
streams, while the edge was being profiled. One run gave 685 joins a second per core over HTTP, and 299 over HTTPS.

| Part of a join over HTTP | ms | Most of it |
|---|---|---|
| DTLS handshake and SRTP keys | 0.64 | X25519 twice, one ECDSA signature and one verification |
| The front door | 0.29 | reading and writing the socket, the token and the ticket |
| The offer, the answer and the viewer's state | 0.22 | `pion/sdp`, 0.08 |
| Garbage collection | 0.11 | |

A join allocated 163 kB, and no single place more than 14 kB. In a second profile, with HTTPS, the TLS handshake took
another 0.46 ms. That does not explain the whole gap between 685 and 299, and one run each on a shared machine cannot.

At 1.4 ms, 200 joins a second over five edges take 6% of a core on each, and a thousand movers take 0.35 s of CPU on
each of four survivors.

## What was changed

A forwarded offer was read into a fresh buffer and then copied into its string. The buffer now comes from a pool.
`BenchmarkForwardedOffer`, both nodes in one process, three alternating runs:

| | Allocated | Time for a call |
|---|---|---|
| Before | 88 kB | 611, 657, 743 µs |
| After | 65 kB | 543, 654, 552 µs |

The bytes are certain; the times overlap.

## The garbage of joins is the memory of viewers

A viewer of the mix holds about 25 kB of live heap, yet added 73 and 84 kB of resident memory in two runs, against a target
of 64. Joins make the garbage that fills the collector's headroom, and by default that is as large again as the live heap.
`bench/mix` with 1,000 viewers on two cores, one run each:

| `GOGC` | Resident kB per viewer | First frame, p99 | Joins a second per core, HTTP and HTTPS |
|---|---|---|---|
| 100 | 73 | 384 ms | 339, 258 |
| 50 | 62 | 379 ms | 430, 296 |
| 33 | 52 | 374 ms | |

A node now uses 50 unless `GOGC` is set. It should double the 0.11 ms that a join spends on collection; the machine's noise
hid that, as it turned the 685 above into 339. 33 would triple it, in the surge, when an edge has least to spare.

## The key exchange, and the order of flights

Pion works out the X25519 public key twice, and Go has no tables for that curve. A server's share of the exchange took 193 to 216 µs,
and 100 to 104 µs with P-256, which every WebRTC peer must have. So a node now accepts only that. It is about 5% of a join,
which the machine's noise hides in a whole run. The rest of the profile is flat: no part but the collector and the offer is over a tenth.

Commit `87b4c94` let a handshake keep its place in the lobby for its second flight. 174 viewers came in 0.1 s to a core that carried 446,
in four alternating pairs of runs. The median first frame was better in three (378 to 406 ms against 420 to 516), and p99
in two. It was taken out again.

## Not built

- **Our own SDP reader**, which would spare the 24 kB that `pion/sdp` copies. It could win 6% of a join at most, for a
  second parser of outside input.
- **One ephemeral key for many handshakes** would save 0.05 ms and weaken forward secrecy.
- **HTTPS without the hybrid post-quantum exchange** would save about 0.1 ms, and weaken a default.

## The lab's own audience

Without offload, 200 viewers at 6 Mbit/s cost the lab 0.62 cores, about 2 Gbit/s a core: 41% in system calls, which are
batched already, 10% in AES-GCM, 7% in checksums, and nothing else over 2%. It was left as it is. At that rate the
Tidewater mix without offload takes about 16 cores for the lab alone.
