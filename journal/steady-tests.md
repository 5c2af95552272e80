# Tests that pass every time

## The problem

One test in real time failed once in CI, and had never failed on our machine ([audience-clock.md](audience-clock.md)).
A suite with real processes, sockets and browsers could hold more of them. Running it again finds few, since a fault of
one run in a hundred needs hours of runs. So we made the causes more frequent.

| Condition | What it stands for |
|---|---|
| The test and all its processes stopped together for 100 to 300 ms, every 1 to 2 s | A guest that loses its processor |
| Eight packages at once, shuffled, with `GOMAXPROCS=8` on two cores | A large machine's parallelism without its speed |
| Several copies of one package side by side, on a machine where fleets were being killed | Neighbouring tests |
| One core, two cores, an empty build cache, `-race` with the server, the user `nobody` | Other machines |

The aim was a suite that survives stops of 150 ms. It cannot survive much more: a parent is left after 250 ms, and a viewer moves after 600.

## Faults of the product

| Seen as | Cause | Fix |
|---|---|---|
| `409 not-live` just after `/streams` had listed the stream, in 2 of 18 runs with stops. Every field test and browser test waits on that list | A stream was listed from its announcement and granted from its first keyframe | It is listed once it would be granted |
| A node that had lost its fleet answered `not-live` for `unfed`, or never noticed the loss | After a pause its own edge seemed silent, so for one beat it vouched for a feed. And a pause wiped the memory of children that had gone before it | The edge in its process always counts, and the wait only begins again |
| In Chromium the picture went back by a frame when a stream was added, once in about 25 runs and with no stops | The new session asked for what follows the last frame, while the old one played on. A keyframe in between came twice, the second time stamped as live | It asks for what lies 700 ms ahead, as in a drain. With a keyframe every 400 ms and a 50 ms round trip, 7 of 8 runs failed before and none of 12 after |

With stops of 220 ms the lost node's test failed in 18 of 36 runs, and in 2 afterwards. Those two were probably stopped at the
moment of the loss, which an origin cannot tell from its children leaving because of the pause.

## Faults of the tests

| Test | Cause | Now |
|---|---|---|
| Five in `udp`, `link` and `node` that count datagrams | A stray of 76 bytes, the size of an edge's heartbeat. Edges send them to viewers that have vanished, and the kernel hands those ports out again. The leak test alone leaves 300 such ports in each round | They listen on 127.0.0.3, or filter by sender. So does the audience's test of its delay |
| Huge keyframes overflow no queue | See below | Virtual time |
| No frame is skipped, at the timestamp wrap and behind a small MTU | A viewer that joins late in a group leaps from the cached frames to the next keyframe, as designed. A delayed join reproduced it every time | A leap from frames sent before the first picture is no skip, as in the lab's checker |
| The client reaches another server over TCP in one session | TCP starts at 400 ms, and a server that answers at once is given up at 500 | The race is run in virtual time; the real server answers in 200 ms |
| Media follows consent | The first caller's keep-alive took the path back during a sleep | That caller is silenced, and the test waits for the move |
| A flood grows no memory | 41 seats at one look and 50 at the other, since some clients had retried early. A seat held 63 kB | Both looks wait for one seat a client |

Two more were found by reading, and never seen. Tests shared one cluster secret, so a node that called a closed port could
have joined another test's fleet: each now has its own. And restarts reused a port that the kernel could have given away
meanwhile: they now take the launcher's guarded ports.

## Huge keyframes

This test had failed once before, and the floods beside it were blamed ([audit.md](audit.md)). There were two causes.

| Viewer | With stops of 100 ms | Packets that overflowed, in any failure |
|---|---|---|
| The Go client behind the proxy | 4 of 16 failed | 3 to 685 |
| The lab's, whose link uses the kernel's stamps | 1 of 18 | 4 to 6 |

A proxy that runs late delivers in bunches, which most likely made the edge take the link for a faster one. Curing that left
the small overflows, which fit what the pacer does on purpose: an edge that comes back late sends up to 24 packets at once.
So no test in real time can demand none. The demand moved to the edge's rig in virtual time, with the same stream and link
and 50 seeds; it fails if trains are made 35 ms long. The real processes must still show every frame, in time.

## What remains

- With stops of 150 ms, Chromium's own estimate of its uplink sometimes stays too low for the publish page's top layer, which
  the page shows as "limited by bandwidth": 3 of 14 tries. It never did without stops, on one core either.
- With stops of 300 ms, a roaming viewer once began to look for another edge.
- Firefox once did not leave a paused edge. The program that made the stops could then wake that edge by mistake; once it could not, 8 runs of 8 passed.
- With 32 field tests on one core, eight times what the package allows, 3 of 7 runs failed with stalls of 350 to 500 ms. A run with a stall detector showed none, so their source is unknown.
- With `GOMAXPROCS=32` on two cores, beside seven other packages, 2 of 3 runs failed. The first to go is the leak test, whose
  200 joins a second the edge truly refuses for want of a processor. The field tests alone passed so on four cores, twice.

## Tally

Runs that failed, of all runs. They span the fixes above, and each failure is one of those described.

| | Failed | Runs |
|---|---|---|
| All Go tests on two cores, cold or shuffled or as `nobody`, and on one | 0 | 10 |
| With `-race`, the simulations aside | 0 | 2 |
| Eight packages at once with `GOMAXPROCS=8` on two cores | 5, and none of the last 4 | 15 |
| The packages in real time, field tests aside, with stops of 150 ms | 2, and none of the last 6 | 12 |
| Encoders, five times with stops | 0 | 12 |
| Browsers, on two cores or one | 0 | 15 |
| Browsers, on six cores | 1 | 2 |
| Browsers, with stops | 2 | 6 |
| Packages in virtual time, one at a time | 0 | about 22,000 |

## Looking at margins

Repeating a suite finds a fault of one run in twenty only by luck. It was quicker to log what share of its limit each wait had used, and to list each printed figure over all runs.
That found [a wait at 96% of its limit](bugs/receipts-test-had-two-seconds-to-spare.md). One client's gap beside the others' showed [a fault of the product](bugs/firefox-waits-for-its-own-report.md).
Overloading the cores found less: nearly every failure was then the machine's.

Two things were seen and left. In the runbook's test, the main picture stood for about 2 s during the caster's revocation in 2 of 8 runs, against a limit of 3 s; the cause is not known.
And when ffmpeg runs as root, SVT-AV1 gives the filter thread that opens it real-time priority, which the gateway's lower priority for conversions then does not reach.
