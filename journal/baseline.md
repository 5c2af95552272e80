# The baseline, and the runs around it

The baseline is commit `e0a42b2`, tagged `baseline`. It is the first at which all four scenarios kept every promise with 2 origins,
2 relays, 5 edges and 5,000 viewers. Much of the tuning came before it, because the scenarios did not pass without it.

Every run below was on a fresh 32-core AMD EPYC guest. "Wait" is how long its processors waited for the host's, in seconds.

## The four scenarios

| Scenario | Promises | Clean | Also | Wait |
|---|---|---|---|---|
| tidewater, seed 62 | kept | 100% | first frame p99 483 ms, gap p99 1,323 ms, delay p99 145 ms | 0.5 |
| tidewater, seed 66 | kept | 100% | 550 ms, 1,822 ms, 189 ms | 2.3 |
| keyframe-storm, seeds 63 and 65 | kept | 100%, 99.98% | requests at least 2,248 ms apart; 0.14% and 0.33% frozen | 0.5, 2.7 |
| repair-implosion | kept | 100% | no NACK from a witness | 7 |
| join-surge | kept | 98.9% | gap p99 1,617 ms | 2 |

Both tidewater runs still exit 1: the file also holds the delay and first-frame targets, which ten saturated cores miss.
The keyframe storm's edges are confined to ten cores. With 15 or all 32 they starved the lab, and five of five runs were void.

## Every target at the baseline

One run each, on a contended host (waits of 20 to 91 s).

| Row | Measured | Target |
|---|---|---|
| Clean viewers per core, on / off | 124 (24.7% clean; P4 or P6 broken) / 17. It was 500 in the two runs above | 500 |
| One edge, 5,000 viewers | void; see the last table | 8 cores |
| 6 Mbit/s, Gbit/s per core, on / off | 5.62 / 3.09 | 5.5 / 2.3 |
| Viewers held on 4 cores, on / off | 2,500 at p99 165 ms (missed) / 1,000 at 53 ms | p99 100 ms |
| 300 kbit/s, viewers per core, on / off | 3,715 / 2,226 | 2,700 |
| Memory per viewer | void; see the last table | 64 kB |
| First frame in the surge, p99 | 752 ms | 500 ms |
| 1,000 joins a second | void; 508 ms at `190d7f0` | 1 s |
| Gap when an edge dies, p99 / sender answers | 1,854 / 1,079 ms | 2.5 / 1.5 s |
| Gap in a drain | 177 ms | 500 ms |
| A relay dies | no frame lost, 330 ms | none, 600 ms |
| An origin dies | 785 ms, no move | 2.5 s, none |
| One loss between nodes | no NACK, 2 packets | none, 4 |
| Frozen at 2% bursty loss | 0.25% | 0.5% |
| Delay added, p99 / keyframes | 463 / 511 ms, with P6 broken | 100 / 250 ms |
| Wire bytes per verified byte | 1.14 | 1.15 |

## The baseline against `c240a50`, alternating

| Commit | Wait | Tidewater: clean, first frame p99, delay p99 | One edge: clean, cores, kB per viewer |
|---|---|---|---|
| baseline | 210 | void (16.6%) | 98.9%, 5.8, 49 |
| `c240a50` | 115 | 91.6%, 693 ms, 233 ms | void (18.3%) |
| baseline | 56 | 40.3%, 1,585 ms, 483 ms; P6 broken twice | 100%, 6.8, 53 |
| `c240a50` | 2 | 92.8%, 700 ms, 215 ms | 100%, 6.4, 42 |
| baseline | 28 | 76.8%, 697 ms, 347 ms | 100%, 6.2, 52 |
| `c240a50` | 451 | void (2.6%) | void (17.6%) |

The host's noise is larger than any difference between the commits, except in memory. The run at 92.8% had almost no wait, so waiting
does not explain every miss: cores that share a physical core with a busy neighbour are slower without waiting. That is a guess; the
guest cannot see it.

## What was concluded

The wrong guess was that 500 a core would come with room to spare: the estimate was 1.2 ms of processor time per viewer-second, and
1.3 to 1.7 ms was measured. After the kill each surviving core has 1.6 ms per viewer. So the headline sits on the limit, and a further
fifth must come off the cost before it is met on any host. The default seats went from 600 a core to 500 for the same reason.
