# What backups cost an edge

**Problem.** Backups took 6 to 11% of an edge's processor time, against a target of 3%. Most of it was 80 HTTP/2 calls a second.

**The floor** for an edge of one shard is 80 small writes and as many reads a second, 160 keepalives for 800 viewers, and a comparison in each tick. At about 15 µs for each cold system call, that is under 1% of a core.

## Method

`spillway-lab run bench/backups` has five edges of one core with 800 viewers each, on 32 AMD EPYC cores. The edges' time is read over 20 steady seconds, while each is profiled. Runs alternate with `no_migration: true`.
Totals move by up to 15% between runs, so the profile is the better guide. Its figure is the backups' own functions, and the growth of Go's scheduler and collector.

| Step | Calls and their encoding | All, by the profile | Resident kB more for each viewer | First frame, median |
|---|---|---|---|---|
| A standing TLS connection for each pair (one run of 500 viewers, on a busy machine) | 4.7% | Over 6% | | |
| State and descriptions decoded only at a takeover; a third as many leases; upkeep once a second; coders and goroutines kept; one beat for all renewals | 1.6 to 1.8% | About 4% | 24 | 20 ms later |
| Fields by position; sessions swept only after a change; 5 ms between calls in place of 20 | 0.9 to 1.1% | About 3.3% | 15 | 4 ms later |
| Standbys' timers on the renewals' beat, in place of 320 wake-ups a second | 0.5 to 0.7% | About 2.1% | 16 | 5 ms later |

After the last step, four alternating runs on a quiet machine took 62.0, 62.2, 62.6 and 64.8 core-seconds, against 59.2, 60.3, 60.4 and 60.4. The medians are **3.4% apart, which misses the target.**
What the profile does not show may be colder caches and switches between threads. That was not traced. In the 14 s in which all viewers joined, the medians were 8% apart. All 4,000 sessions were covered in each run.
The largest part left is the check at each tick, at 0.7%.

The changes within a row were not measured one by one, but the profiles separate some. Fields by position took encoding from 0.53% to 0.14%. Sweeping took 0.28% and now takes 0.05%. Upkeep fell from 1.1% to 0.2%.

Those edges are small and busy, so their heaps are allowed to double. On three edges of five cores with 2,500 viewers each, memory grew by 77 to 79 kB for each viewer without backups, and by 88 to 90 with them.
Both figures include a share of costs that do not grow with the audience. The benchmark's row, with 5,000 viewers on one edge, was 47 kB, so backups should bring it to about 58.

## Wrong guesses

| Guess | What happened |
|---|---|
| HTTP/2 is nearly all of the cost | Without it, MessagePack's field names were. A lease took about 80 µs to encode and decode, and a join 700 µs |
| The lab treats both kinds of run alike | Its viewers connect their sockets only if they have no backups, and on loopback the receiver's lookup is charged to the edge. Totals differed by 8% with that, when the profile showed 4%. Later runs connect no socket |

## In a large fleet

An edge of one shard in a fleet of 1,000 picks 11 nodes to call, and at most 44 while it finds them all dead. It also calls the arbiters of the pacts that it backs up, and the backups of sessions that it has inherited.
A test of the choice checks the first two figures. Each of up to three origins answers one call a second from every edge, whose cost was not measured.
