# A whole tournament on one fleet

## The problem

[Subscriptions](subscriptions.md) and [home edges](home-edges.md) had been tried with many streams or with many viewers, and never with both, or with an origin's death among 2,000 senders.
The scenario `tournament` does all that on real processes. Every figure below is from one run on a shared 32-core guest, so they are sizes and not speeds.

## Runs

| Run | Result |
|---|---|
| 500 streams and 5,000 viewers on 8 cores | The cores saturated, and the lab ran out of its 20,000 open files. The audience is now shared between processes |
| 2,000 senders, started at 200 a second | They never all went live ([the bug](bugs/senders-crowd-stalls-origins.md)). The lab then started 67 a second, until the runs in the next section |
| 2,000 streams and 2,000 viewers on 16 cores | An edge's and a relay's death passed. An origin's death darkened everything |
| The same with staggered senders | Every promise was kept. Origins closed 112 sessions needlessly ([the bug](bugs/timeline-from-a-stale-record.md)), and the idle edge took 1.5 Mbit/s in one second |
| Full size on 32 cores, with those two mended | **It failed.** With 14,500 viewers it took 25 cores, and relays were 75% busy. Parents then took their links for full, and shed children. The surge saturated the machine, and nobody had video from then on |
| 2,000 streams and 10,000 viewers on 32 cores | Every promise was kept, on 18 to 20 cores, and 99.56% were clean. The surge had a first frame in 309 ms at the 99th percentile, and an edge's first viewer in 825 ms at most. The idle edge took 0.1 Mbit/s, and 0.63 in its busiest second. **One threshold was missed:** six small streams reached four edges |

Five of those six had one group of homes, and got a substitute as a first backup while the surge filled that group. The sixth was not traced.
Parents took their links for full because of [their own delays](bugs/tournament-collapses-at-full-size.md).

With 2,000 streams of 24 kbit/s and 2,000 viewers, the lab took 4 cores, six origins 3.3, four relays 2 and fifteen edges 3.3. Most of the lab's and the origins' time goes into waking up for single packets.

## At full size

Once the false overflow was fixed, the scenario got back its 110 s and its 200 senders a second. Both versions then ran three times in turn, alone on a guest of 32 cores.

| Version | Result |
|---|---|
| Before | All three collapsed at about 12,000 viewers |
| After, where the guest's processors waited 3 s in all for the host's | 20,000 viewers, P1 to P7 kept, and 99.59% clean. The surge had a first frame in 322 ms at the 99th percentile, and the idle edge took 0.58 Mbit/s in its busiest second. **Two thresholds were missed:** a first viewer waited 1,282 ms, and a small audience reached seven edges |
| After, twice, where they waited 26 and 32 s | Both seated 20,000, and got through the surge and an edge's death. **They collapsed** at 60 s, after that edge's return, and at 67 s, after the relay's death |

A fourth run of the final code, on another guest of 32 cores that also ran other tests, collapsed at about 15,000 viewers. It got 23 cores at most. There, [a false overflow still came first](bugs/tournament-collapses-at-full-size.md).

The machine is 82 to 88% busy at the peak. The two collapses were not traced, since their logs were not kept. They had four lines and one line about a full link, which may be cause or effect.
A run on 16 cores that was sized too large collapsed in the same way, and no full link came first. Its origins' shards waited up to 400 ms for the tree's turn, which is when a sender gives up. Relays spent half their time on reports about streams that kept changing.

With 900 streams and 9,000 viewers on 16 cores that were 90% busy, P1 to P7 held, but the lab's senders lagged too much for a verdict. One stream reached a fourth edge, for [one stock viewer's backup](bugs/two-home-edges-fail.md).
At full size, 48 streams did. That rule is the likely cause, and the two aims conflict on edges this full: three homes cannot both hold every backup and outlive two deaths. Video that is lost for good counts for more than an extra copy of a stream.

| Change | Gain by itself |
|---|---|
| With 200 streams on a link, an origin hears of other origins' streams in every third round | 3% of a relay's bits with 200 streams on three origins, in virtual time. Reports were 19% of a relay's time in a profile. The gain in time was not measured by itself |
| With 200 streams in the fleet, a node asks for four times as many chunks at once | Four thick streams reach a first viewer's edge in 330 ms, from 1,210, in virtual time |

## Messages between rounds

Every beat and report held the whole state, and any news sent one at once. With a new subscription every 50 ms, a link repeated hundreds of offers some 50 times a second.
Now only the rounds have the whole state. `BenchmarkTournament` in `internal/sim/treesim` has 2,000 streams, of which two thirds are on three edges each:

| Traffic of a node, both ways, in Mbit/s | Edge | Relay | Origin |
|---|---|---|---|
| Whole state | 44.5 | 314 | 106 |
| Only changes between rounds | 26.3 | 240 | 99 |

Messages could always be cut into datagrams of which any is lost, so a part of the state needed no new rule.

## An origin's death

| Option | Outcome |
|---|---|
| All senders publish again after 0.4 s of silence | Collapse, on a machine with 4 of 16 cores spare |
| Doors or origins pace the offers | Not built. A refused or slow offer is repeated at another door, which is more work |
| The answer to an offer gives the sender its turn | Not built. The final may have been published last, and would wait longest |
| **Receiver reports carry the turn, which is zero for the 32 most watched streams** | Chosen. It also keeps a short stall of a healthy origin from sending its senders away |

The cost is up to 2.5 s more of frozen video for a little-watched stream.

While its relays miss an origin, an edge tries another relay every second, and each sent it the whole directory: 0.6 Mbit. A standby now gets a long directory only after 2 s.
With 400 streams in virtual time, the idle edge's traffic then falls from 148 to 60 kbit/s.

An origin ticked each sender every 5 ms, which was half of its time with 300 thin senders. It now ticks less often from 64 senders on, and every 20 ms at the least. A node of a selective fleet also lets its heap grow further between collections.
Neither was measured by itself.

## Packagers

| Option | Outcome |
|---|---|
| Packagers share the streams out by hashing | Not built. A CDN would have to know which packager has which stream |
| Each fetches what it is asked for | Not built. The second packager would have no segment when the first died |
| **All fetch what any is asked for, and `--record-only` shares out recordings** | Chosen. A stream's first HLS viewer waits for a whole segment |

## Wrong guesses

- That 16 more cores, on which only low-priority work ran, would help. The kernel shared them out by session, whatever the priority, and the run collapsed as soon as viewers came.

## On a machine of its own

**The question.** Does `tournament` pass as it ships? It needs about 32 cores with nothing beside it, so it gets one rented guest of that size, and the seeds 1 to 3.

All ran 85832071. They took 8 core-hours.

| Guest | Seed | Result |
|---|---|---|
| Zen 5, with 16,384 ephemeral ports | 1, twice | Collapsed at 28 s, before any fault |
| Zen 3, the same | 1, and 1 again on 5b8c1f1c | The same. The lab's five processes each went from 0.9 cores to 3, nearly all in the kernel, while the nodes stayed as they were |
| That guest, in a network namespace, which has Linux's usual 28,232 | 1 | **Passed**, with 99.60% clean |
| The same | 2 | **Passed**, with 99.71% clean |
| The same | 3 | Collapsed from 22 s on, and gave no verdict |

We took the first four for a regression of the product, until the older build did the same. The viewers and senders had simply used up the UDP ports. The lab now refuses such a run.

In the last, the busiest edge ran short of processor time and was found degraded. Its viewers' moves saturated the machine, which [did not recover](bugs/saturated-tournament-does-not-recover.md). We did not read the stolen time of that run. The host took 4% during the first pass.

## What is left

1. [Recovery from saturation](bugs/saturated-tournament-does-not-recover.md) has been shown on six cores, and not at full size.
2. Each relay tells every origin of every stream that it wants and gets, three times a second or more, and hears that back. That cost grows with streams times origins times trunks.
3. Each arbiter follows every stream. Dividing the streams among them would end that. The limit of 4,096 streams has not been run.
4. An origin that hears no arbiter for 0.25 s has all its relays follow every stream, which adds load just when there is too much.
5. A sender's offer is a call to every origin, and one that is refused is made to each in turn.
6. Seats on a full link go by the average child's rate. Counting each child's own would seat more.
