# What a join costs

A kickoff brings 200 joins a second, and an edge's death a thousand at once, onto cores that are busy sending. A heap
profile showed about 200 kB allocated for each, so the guess was that copies of the offer were the cost.

They are not. [The third look](#third-look-every-microsecond) has the account, and [the fifth](#fifth-look-our-own-steps) today's figures. All figures are from a 32-core AMD EPYC guest that was busy with other work; they show sizes only.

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

## Second look: the target of 1,500 a second

The target is 0.67 ms a join over HTTP and 1.1 ms over HTTPS. **It was missed by more than half.** `spillway-lab bench --only joins` on an idle 32-core
EPYC guest, alternately, with today's lab for both. Each of its viewers now opens a connection of its own, which the old lab's did not.

| Joins a second per core | HTTP | HTTPS |
|---|---|---|
| cb59949 | 474, 432, 400 | 313, 335, 266 |
| Now | 622, 506, 402 | 319, 376, 413 |

That figure is what is left when the cost of watching is taken away, which is as large and not linear in the audience, so it swings by a third.
To see single changes, the streams were thinned to two frames a second without sound, 400 viewers were seated on one core, and 1,000 more came in 4 s.
The cost is the process's time in those seconds, less the mean of the steady rates before and after. Six runs each, several at a time on that guest:

| | HTTP, ms | HTTPS, ms | Allocated, kB |
|---|---|---|---|
| cb59949 | 1.77 to 2.11, median 1.97 | 2.74 to 2.99, median 2.90 | 258; 385 |
| Now | 1.49 to 1.96, median 1.60 | 2.61 to 2.82, median 2.70 | 210; 337 |

"Now" was measured with the stack reservations below, which were then dropped. The bytes include the viewer's lasting state and its connection.

### Where it goes

One profile of such a run, on a busy machine on which the cryptography took 0.3 ms and not its usual 0.21. Some stacks are cut off, so the rows are rough.

| Part of a join over HTTP | ms |
|---|---|
| Pion's handshake and the SRTP keys, cryptography included | 0.65 |
| The connection: accepting it, `net/http`, two writes for the answer | 0.27 |
| Token, ticket, query and placement | 0.13 |
| The offer, the answer and the viewer's state | 0.15 |
| Collecting garbage | 0.16 to 0.30 |
| The scheduler, the monitor thread and growing stacks | 0.17 |
| The shard: checks, flights and the first frames | 0.15 |

About 0.2 ms, spread over these rows, is the first touch of fresh pages, which costs 1 to 3 µs a kB in this kind of guest. HTTPS adds 0.5 ms of TLS, 0.4 of
HTTP/2's goroutines and frames, and more garbage. Nothing is warm: between two joins the shard has been through every viewer.

### What was tried

| Change | Gain by itself | Verdict |
|---|---|---|
| Our own SDP reader, which compares a section's formats with the last one's before it reads them | Parsing and answering Chromium's offer: 186-263 µs and 67 kB before, 45-70 µs and 16 kB after | Kept. The guess above, 6% at most, was low: it left out the garbage. It is fuzzed against `pion/sdp` |
| A rush is 50 movers a core, not 300 in all | 250 movers onto one core: 1.92, 1.67, 1.81 ms each before; 1.20, 1.48, 1.41 after | Kept. An edge of one core never reached 300. Newcomers still do not count, for the memory's sake ([the rush](rush-of-movers.md)) |
| Flights leave by a raw system call, and Pion's writes skip their context; a join's goroutines reserve 16 kB of stack at once | Together: medians of 1.79 and 1.60 ms at 250 joins a second, but nothing at 500 or over HTTPS. The ranges overlap throughout | The writes are kept, being simpler. The reservations were dropped: they needed hooks in a logger and in `RemoteAddr` |
| Pion at its barest: one shared configuration, one suite, no timers, contexts or goroutines of ours | Both sides of a handshake in a loop: 0.90, 0.91, 0.84 ms against 0.98, 0.96, 0.77; 195 kB against 224 | Not built. It bounds what driving Pion better can give |
| **The same steps without Pion's connection** (commit `4d5c6d7`, removed in `0152ebd`) | In that loop 0.65, 0.66, 0.62 ms and 114 kB. On an edge 1.72, 1.68, 1.31 ms a join against 2.19, 2.12, 2.14, and 76 kB less | Removed. The design leaves handshakes to kept libraries, and the order of the steps is part of one |

That commit is a state machine of about 600 lines over Pion's messages, key derivation and record cipher. It connected to Pion, ffmpeg, GStreamer and libdatachannel,
and its tests change every byte of every message and leave out each proof. It was not tried with browsers, and nobody else has reviewed it.
It is the largest gain in sight, should the rule be lifted. It would not reach the target either: that would take our own HTTP server and tokens too.

Not built, each for an estimated 1 or 2%: holding back the answer's first 4 kB so that it leaves in one write, and cutting the offer down at the door to spare its copy.

### The lab's cost

The target is 0.6 ms, and it was missed too. The same runs, with each change added to the last:

| | ms a join |
|---|---|
| With the SDP reader, and Pion's handshake | 1.40 to 2.26, median 1.56 |
| The client half of that commit, as `lab/handshake`; witnesses keep Pion's | 1.13 to 2.06, median 1.23 |
| HTTP/1.1 on the caller's goroutine, offers written once, the edge's certificate parsed once | 0.86 to 1.38, median 0.97 |
| The heap's pages touched in the background, from the start | 0.87 to 0.99, median 0.95 |

The last moves work rather than saves it. It took page faults from 0.45 ms of a join to nothing on a machine short of backed memory, and hardly shows on this one.
What is left is the cryptography, a quarter, and the viewer's own sockets and connection. Over HTTPS a join costs the lab 2.3 ms.

## Third look: every microsecond

**The target is still missed, by half over HTTP and by more over HTTPS.** `spillway-lab bench --only joins` with today's lab and `--binary`, on an idle
32-core EPYC guest: three alternating rounds, each of two runs side by side on ten cores each.

| Joins a second per core | HTTP (target 1,500) | HTTPS (target 900) |
|---|---|---|
| cb59949 | 560, 554, 680, 699, 527, 591: median 575 | 315, 311, 336, 309, 362, 389: median 326 |
| Now | 716, 726, 784, 693, 628, 665: median 705 | 347, 348, 436, 408, 345, 356: median 352 |

The gain over HTTPS lies within the spread. The edge's growth for each of these viewers fell from 70 to 53 kB over HTTP, and from 138 to 70 kB over HTTPS.

On five cores of a busy guest, alternately: 866, 569, 564 against 672, 411, 516 over HTTP, and 419, 385, 422 against 454, 319, 308 over HTTPS.

### Is the benchmark wrong?

It takes the cost of watching from a straight line between 840 and 2,400 viewers, and watching is over half of the time. The guess was that the line should be a
curve, since a busy edge sends less often, and that joins were charged for the difference. They are not. With a third step between the two, the steady cost was
385, 580 and 860 ms a second, and 555, 790 and 1,040 for cb59949. A profile that counts only a join's own stacks comes to the same 1.4 ms, once it is scaled to a quiet host. The benchmark stays as it is.

It does measure joins at their dearest. At 310 a second on two cores each one comes alone, finds no code or data in the cache, and wakes sleeping threads.
At 1,200 a second a join cost about a fifth less. The benchmark leaves out three things: a mover's preflight, leaving, and forwarding.
A forwarded offer costs the two nodes 0.2 to 0.3 ms together in a warm loop, a quarter of it in system calls. A peer's `close_notify` costs about 0.05 ms to verify.

### The account

`perf record -e cpu-clock -g` on the edge, kernel included, while 2,400 viewers came in 7.7 s. Each sample goes to one row, and the rate of the idle
seconds afterwards is taken away. Means of two runs each, in µs. The host was busy and everything on it 1.4 times slower, going by the first row, which is 210 µs on a quiet one.
That speed changes by the minute, so the changes below are judged as multiples of that row in the same profile.

| Part | HTTP | HTTPS | Whose code |
|---|---|---|---|
| DTLS's P-256: key share, exchange, signature, verification | 297 | 294 | Go's |
| The rest of DTLS: messages, certificate, transcript, key derivation, SRTP contexts | 407 | 387 | Pion's |
| Sending its two flights | 49 | 46 | The kernel's |
| TLS's X25519, ML-KEM and signature | | 302 | Go's |
| The rest of TLS's handshake | | 149 | Go's |
| TCP: accept, options, reads, writes, close | 205 | 319 | The kernel's |
| `net/http`, HTTP/2 and the bounds on connections | 147 | 377 | Mostly Go's |
| Checking the token and signing the ticket, mostly JSON | 80 | 86 | `golang-jwt`'s |
| Query, limits and placement | 77 | 81 | Ours |
| Reading the offer and writing the answer | 116 | 121 | Ours |
| The viewer's state and its seat | 42 | 43 | Ours |
| On the shard: checks, passing flights on, the first tick | 46 | 30 | Ours |
| Collecting garbage | 213 | 357 | The runtime's |
| Waking threads and putting them to sleep | 154 | 128 | The runtime's |
| Growing stacks | 31 | 44 | The runtime's |
| First touch of the viewer's memory | 180 | 235 | The host's |
| Error of the subtraction | -18 | -20 | |
| **All** | **2,026** | **2,979** | |
| The same on a quiet host | 1,430 | 2,130 | |

The idle guest's 352 joins a second over HTTPS are 2,840 µs, so 700 of those are not explained. A guess is that its lab had more sleeping cores for each write to wake.
A profile of cb59949 over HTTPS came to 11.8 times the first row without first touches, and today's to 8.8.

Our own code is a seventh of it. The first touch is 15 µs when the host has the guest's memory at hand, and 350 when it has not: a huge page then takes 8 ms.
A join allocates about 165 kB, of which 28 stay. Pion's handshake takes half, and the offer's text a tenth. That goal was missed too.

So the 667 µs of the target are less than what Pion's handshake, the kernel and `net/http` take on a quiet host, which is 780 with nothing else.
It cannot be had with those three, one join at a time.

### What each change gains

Shares of a join over HTTP, from one or two profiles each. Totals vary by 4% between runs, so each gain is read from the rows that it touches.

| Change | Gain by itself | |
|---|---|---|
| Garbage may use the memory of empty seats in a rush | Collection from 1.49 to 1.02-1.22 times the P-256 row: 4% | Kept. Peak memory is the same. It gains nothing on an edge that is nearly full |
| Stacks grow to 16 kB in one step (`base/stack`) | Growing from 97 to 31 µs: 3% | Kept, though the second look dropped it: a whole run's noise had hidden it |
| Pion's reader waits for a flight's turn itself; a connected session stops its timer | The scheduler from 1.47-1.67 to 1.19 times that row in one profile, and far less in two later ones: 1 to 3% | Kept. It is less code, too |
| Pion's connection is closed with the keys, and not at the peer's first packet | None that could be measured | Kept. The shard no longer does it, and a rush holds 40 kB less for a round trip for each viewer |
| Spent connections are closed together, every 100 ms | `close` from 50 to 23 µs: 1% | Kept |
| A track's history takes 16 bytes a frame, pointers first | 3.6 kB less for a viewer, and 8 kB less to scan; too small to time | Kept |
| Full-sized TLS records from the start | Not timed by itself | Kept |

Meanwhile the queue of `control/admission` came in. All together, and without first touches, a join went from 6.7 to 6.2 times the P-256 row.

### Tried, and not kept

| Option | Gain | Why not |
|---|---|---|
| `pion/dtls` v4.0.5 and its `DetachedConn`, which needs no pipe | Both sides in a loop: 658, 598, 607 µs and 172 kB, against 734, 756, 623 µs and 222 kB. About 4% of a join | Only a `Conn` can export its state, so we could not verify a viewer's `close_notify` without keeping its goroutines. Worth another look when that changes |
| One spare thread, not two | 5%, in fewer wake-ups | The feed would share its thread with every handshake and the collector |
| Profile-guided optimisation | 8.4 and 8.5 times the P-256 row, against 8.9 and 9.9 | Half a minute more for each first build, and a profile that goes stale |
| The program's text copied to huge pages | 8.9 and 9.2, against the same | Within the noise, for a program that remaps itself |

Not built, with estimates from the profiles:

- **HTTP/1.1 in place of HTTP/2**, 14% over HTTPS. The watch page's files would then come over up to six connections, each with its handshake.
- **Joining HTTP/2's writes,** of which a join makes eight, 3%. It takes a buffer and a timer under TLS.
- **Resuming TLS sessions across doors.** TLS 1.3 still does both key exchanges, so it saves the signature, 3% with ECDSA. A viewer that comes back to the same door resumes already.
- **Reading the offer in a pooled buffer,** 2%. One string kept by mistake would show a viewer another's offer.
- **A cache of checked tokens,** 2% in the lab, whose viewers share one, and nothing where each has its own.
- **Holding joins back to do several at once,** up to a fifth. It would add delay when there is time to spare, and a rush does it anyway.

### The lab's join

It costs 0.79 ms (0.74 to 0.94) in those runs, against a target of 0.6, and 2.5 to 4.0 ms over HTTPS. A third is the handshake, a third the TCP connection and its request, and the rest
sockets, the viewer and wake-ups. The crowd now uses one key share and grows its stacks in one step, an estimated 2% each.
Not verifying the edge's signature would save an eighth, still miss the target, and leave that check to the witnesses alone. It was left in.

## Fourth look: 1,100 and 600

The targets were lowered to 1,100 joins a second a core over HTTP, and 600 over HTTPS. **Both are missed, and nothing that was tried was kept.**
On a Zen 3 guest, in three alternating runs, `bench --only joins` gave 342, 545 and 692 against 0f49a61's 630, 551 and 728. Over HTTPS it gave 425, 504 and 540 against 433, 519 and 367.

That spread hides any change, since watching is about two thirds of what the edge does in that scenario. So the options below had a steadier one: four streams of one frame a second, without audio,
and 1,500 viewers who come to an empty edge of two cores in 5 s. The cost of watching, from the seconds before and after, is taken away as before.

### The profile

One run each of `bench/joins` under `perf`, on a busy Zen 5 guest, in µs for each of 2,400 joins. The scheduler's and the shard's rows include some steady work, which was not taken away.

| Part | HTTP | HTTPS |
|---|---|---|
| Pion's handshake and the SRTP keys, with cryptography and sends | 910 | 860 |
| TLS's handshake | | 820 |
| TCP and `net/http`, with HTTP/2 over HTTPS | 400 | 920 |
| Scheduler, monitor thread, growing stacks | 700 | 740 |
| Collecting garbage | 330 | 560 |
| The door: token, ticket, query, placement | 260 | 360 |
| Offer, answer, the viewer's state, and packing it for backups (45) | 300 | 280 |
| On the shard | 210 | 230 |

It is as flat as before: no function of ours takes over 4%. The first five rows, which are libraries, the kernel and the runtime, are three quarters of a join over HTTP.
Doubling the rate would need a third of them gone even if our own code cost nothing.

### Each option by itself

Three runs each, and six of the unchanged code, five at a time on six cores each. `join-options.patch` has the switches.

| Joins a second a core | HTTP | HTTPS | Verdict |
|---|---|---|---|
| 0f49a61 | 514 (505-523) | 376 (316-405) | |
| This release | 549 (488-617) | 371 (326-389) | Credits, holders and packing for backups do not show |
| One spare thread, not two | 531 (515-552) | 400 (343-409) | 3 to 11% over HTTPS in the same run, but the feed would wait behind handshakes |
| No yielding before a turn | 514 (498-533) | 358 (351-380) | The guess was that four wake-ups would go. It is no better |
| Profile-guided optimisation, with these joins' profile | 516 (513-567) | 372 (303-379) | Nothing |
| `GOGC=400` | 548 (537-566) | 383 (363-384) | Nothing, since a rush already relaxes the collector. So less garbage has little to give |
| HTTP/1.1 in place of HTTP/2 | | 407 (384-448) | 7 to 19% in the same run. But a page's requests would then open several connections, each with its TLS handshake, which the lab's viewers do not |
| Those five together | 620 (611-636) | 440 (422-459) | 13% and 19%, and still far short |

Our own DTLS state machine once gave 21 to 39%. With all of the above that would be about 800, so lifting the rule on libraries would not reach 1,100 by itself either.
Not built: joining the answer's writes, worth 1.5% over HTTP and up to 3% over HTTPS by the profile. Front doors on their own machines already take the rows for TLS, TCP and the door off the edges.

### `pion/sdp` or our own reader

A kept library would be better than our 234 lines, unless it costs joins. It does. With `pion/sdp` also reading each offer, the edge took 474 (454-477) joins a second over HTTP, and 339 (289-360) over HTTPS.
That is 7 to 16% fewer than the unchanged code in the same run, in all six pairs, with a median of 8%. A true replacement would win back our own splitting, which is 1%, and lose the comparing of repeated sections.
No option above gains as much over HTTP. So our reader stays, and is still fuzzed against `pion/sdp`. That also refused a test offer whose last line has no line ending, which ours takes.

## Fifth look: our own steps

**Joins over HTTP are about half as fast again as in 1483a7da. Both targets are still missed:** 859 of 1,100, and 403 of 600.

`bench --only joins` ran on a 32-core Zen 3 guest, in three alternating rounds. Each round had four runs side by side on eight cores each, which makes every run slower than one alone. All used today's lab.

| Joins a second a core | HTTP | HTTPS |
|---|---|---|
| 1483a7da, twelve runs | 580 (453-714) | 373 (334-416) |
| All of the changes below but the handshake | 671, 610, 680 | 390, 383, 420 |
| **All of them** | **859, 809, 934** | **403, 399, 423** |
| And `pion/sdp` reads each offer too | 758, 644, 759 | 390, 377, 386 |
| And newcomers' rushes let the heap grow fourfold | 979, 734, 927 | 343, 458, 452 |

### The handshake leaves the library's connection

The second row is the best that we have with Pion's connection, and it is 40% short. Its other rows are the kernel, `net/http` and the runtime, as the third and fourth looks found. So the target cannot be met that way.
Commit `4d5c6d7`'s state machine is therefore back as `rtc/handshake`, for viewers whose edge is the DTLS server. Senders, links, viewers who ask to be the server, and the Go client keep Pion's connection. The lab's crowd had a copy of its client half, which is gone.

- Pion still parses every message and opens every record, and the standard library parses certificates and does all the arithmetic. Ours are the order of the steps, the joining of fragments and the PRF.
- It takes only what RFC 8827 prescribes: ECDHE on P-256, with ECDSA and AES-128-GCM. A viewer with none of that was served before, and is now refused with an alert. We know of none.
- It writes its secrets as Pion's `dtls.State` reads them, so backups of any release take them as before.
- One goroutine reads the same pipe as Pion did. So turns, repeats, the held last flight and the goodbye are the code that they were.
- Two faults were found in the first hour, by models that had not written it. It answered every repeated hello with its whole flight, which amplified 32 times. And a goodbye could be lost, because its reader started before the alert was in the pipe: Pion's reader waits, and ours does not.
- Its tests change every byte of every message, leave out each proof, and compare keys with Pion's for five kinds of client key. Chromium, Firefox, GStreamer, Pion and libdatachannel connect. **Safari was not tried.** A model who did not write it has [read it](bugs/loosened-checks.md#the-review-of-the-changes-since-61bcaf98).

### What each change gains

These are rows of `perf` on a busy Xeon (model 207), in µs a join, from one profile before and one after.

| Change | Before | After |
|---|---|---|
| The handshake's goroutines, without the curve's assembly | 607 | 385 |
| Collecting garbage, by the same change | 217 | 158 |
| An offer's lines are counted once in one pass, and not three times in two | 46 | Under 12 |
| The latest lists of formats are read once for all offers | 28 | Under 12 |
| A PRF that keeps its HMAC: the handshake's goroutine again | 385 | 336, on a host that was perhaps a tenth faster |

An edge still allocates about 150 kB for each join, with 11 s of its steady garbage counted in. Of that, 36 stay for the viewer and its idle connection. The offer's text is 19, the ciphers' key schedules 12, the token and ticket 9, and the answer 7. So **joins are not free of garbage**.

### `pion/sdp` stays out

It costs 12 to 20% of the joins over HTTP in the three pairs above, and joins miss their target already. A true replacement would win back our own splitting, which is 2%.

### Not built

| Option | Estimate | Why not |
|---|---|---|
| More room for newcomers' garbage | Within the noise, in the last row | It costs memory |
| The door's own edge is asked on the request's goroutine | 3% | The search's deadline would have to reach into the edge |
| TLS without the post-quantum exchange | 130 µs of about 2,400 | It weakens a default |
| HTTP/1.1 only | 300 µs | As in the fourth look |

Over HTTPS, TLS's handshake takes 500 µs and HTTP/2 another 300, all in the standard library. With those and DTLS's arithmetic alone, a join is near 1,200 µs of the 1,667 that the target allows. I had expected the handshake's gain to show over HTTPS too, as about 15%. It measured 3%, and I did not find out why.
