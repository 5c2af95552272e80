# A fleet with 2,000 streams did not recover from saturated cores

Ids: N73

State: partly fixed

Found by: the scenario `tournament`

**How it showed.** Two of three runs at full size collapsed, on 32 cores that all nodes shared with the audience. In the third, an edge's first viewer of a stream waited 1,282 ms, where 1 s is the aim.

**Cause.** It was traced on six cores, with 1,200 streams and 150 busy loops for 2 s, and then in virtual time. Hardly a sender reconnected. The tree kept itself busy:

1. A late origin let every lease lapse. Every stream was then news, and asked for, so each report repeated them all, twice. Those lists grew from 17,000 items a second to about 250,000, and reading them kept the origin late.
2. All edges dialled the origins. A late origin also missed its arbiters, and so had those edges follow every stream.
3. Children that were behind were still sent whole beats, which they discarded. They then dialled again, and each new link needed the whole directory.
4. Shards waited over a second for the tree's turn, took that for a pause, and discarded their senders' frames until the next keyframe.
5. Time on the clock passed for a node's own load. Origins closed hundreds of senders, and an edge could make its other threads yield to every program for good.

**Fix.** Lateness must not add work in proportion to the streams. [The rules](../../internal/cascade/README.md#busy-processors) end the first four causes.
An origin discounts its tree's time as it does that of its shards, and an edge lowers its threads only by its own processor time.

The changes were added in this order, and none was measured alone. In virtual time, origins and relays had 70% of their processors in use:

| Added change | Of 1,332 viewers, those with video 9 s later |
|---|---|
| None, with a coarser model of the processor | 139 |
| Rationed repeats | 303 |
| Links outlast late beats, and a late origin drafts no arbiters | 0 |
| Short beats for a child that is behind, and a late origin takes no edges. From here on edges had 30% in use, not 70% | 364 |
| Only relays are drafted, which replaces the earlier rule | 637 |
| A busy origin drops its edges | 920 |
| The test's viewers stay put, since its edges have no limit of seats | All, after 3 s |

On real processes, `tournament` was cut down to six cores: 1,500 viewers in three processes, 1,200 matches, five origins, and ten edges of one shard with 20% of the seats each. It needs about five cores.
It kept its faults, and got 150 busy loops for 3 s at 20 s.

| Version | Result |
|---|---|
| Before, one run | Under half of the viewers had video for the next 65 s |
| After, three runs | Nearly all had video again within 10 to 15 s, and after each later fault. P1 to P3 held, and no sender was closed for want of time |

The lab calls all these runs void, since the loops stall it too.

**Cost.** With 200 streams or more, an edge that reaches no relay gets nothing from an overworked origin, and a takeover after the death of all relays can take 1.25 s longer.
If over 32 uncontested streams stop at once, origins hear of some up to a second later.

**At full size.** bee984ae ran the scenario three times with seed 1, alone on 32 cores. No run collapsed, and each kept P1 to P7 over 16.9 million frames. None passed.

| Clean | An edge's first viewer of a stream, p99 | `stream_reach` (3 at most) | The lab's senders lagged (void over 300 ms) |
|---|---|---|---|
| 99.49% | 357 ms | **4** | **406 ms** |
| 99.53% | 357 ms | **4** | **788 ms** |
| 99.68% | 358 ms | **4** | **358 ms** |

Six more runs, at e9c79ef1 and 5b8c1f1c, broke no promise and were 99.6 to 99.7% clean. All had a `stream_reach` of 4, and four were void, since the senders lagged by 377 to 602 ms.
Putting off the lab's collections did not help that: the median was 377 ms before and 402 ms after. The senders' record does not say when they lagged.

**Traced.** Six more runs of 86 s, on a 32-core Zen 3 guest, printed each fourth edge and each late frame of a sender. None broke a promise, all had a `stream_reach` of 4, and two were void. There were three causes, and the slow home that we had suspected was none of them.

| Seen | Cause | Fix |
|---|---|---|
| In all six, at 24 to 28 s, one to five streams of the final's home edges | A stock viewer's second backup was a substitute | [Only stock sessions count](two-home-edges-fail.md) against a home's room |
| In three, at 58 s, one viewer on an edge outside its group | It came as `edge-3` restarted. That edge's door had no census yet, or one from a part of the directory. The simulation shows this, and the runs' records only fit it | For its first 3 s a node borrows the census of a relay or origin. `tournament-new-door` failed nearly every seed before, and now 1 of 200. That is seed 31, whose door had the census; it was not traced further |
| The senders were over 120 ms late only in the second after the run's end, by 126 to 349 ms | They go on while the lab closes its audience | Their lag counts until the run's end |

One of the two void runs had another cause: an audience lagged at 0.0 s, on a host that took 85 s from the guest.

**Open.** With those fixes the scenario [passed two runs of three](../tournament.md#on-a-machine-of-its-own), and stayed saturated in the third. An earlier run, of cdf313e2, ended at 58 s because the lab had run out of open files. That guest's processors waited 317 s for the host's, where the valid runs above waited 4 to 7 s.
So it probably saturated, and the viewers kept asking. But its logs were not kept, and a regression since those runs has not been ruled out. A door still passes over a home edge that is slow to admit. Those runs had no deliberate saturation, so they do not show a recovery at full size.
One run beside other work got 5 to 13 of the 32 cores, and had no video.
A viewer who keeps asking costs an edge about twice what one who watches a thin stream does. So a machine with no cores to spare can still stay saturated.
With the audience and the senders in one process, and other work on the cores, four of four runs of the final code ended that way. In the one that was traced, the lab itself was 26 s behind, and the three edges that were sampled were ready.

**Tests.** `TestAFleetWithManyStreamsRecoversFromSaturatedProcessors` in `treesim`, `TestAShardsCallsNeverWaitForTheTurn` in `cascade`, and `TestTheLoadIsTheSendersShareOfTheScarcestProcessor` in `origin`.
The threads' priority has no test.

`TestKnownIssues/a-small-stream-reaches-a-fourth-edge` is expected to fail. Twenty viewers come at once to edges whose joins are slow, which shows it in 13 seeds of 20. The scenario's fourth edges had other causes.
Only the scenario shows a machine that stays saturated, since simulated nodes share no processor with each other or with their audience.
