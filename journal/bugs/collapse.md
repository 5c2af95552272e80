# A crowd took the picture from those who were watching

Ids: load-2, load-3, K22, K25; N48, N58, N61, N81 of f187c207

State: partly fixed

Found by: a model tester (load), and measuring-the-path.md

**How it showed.** 1,300 came to two edges with 480 viewers, on paths of 9,000 packets a second. At the worst second 0 to 4% of the 480 had a picture, and many lost it again when the crowd left.

**The trace.** We logged each sample of the controller beside the kernel's counts of TCP, UDP and drops. The path had been measured to 3%, long before. Then:

| Time | Seen |
|---|---|
| 0.1 s | The front door's TCP takes 2,500 packets a second, and later 5,000. The controller knows nothing of it, and seats 96 more |
| 1.5 s | The queue overflows. Cuts follow, as if the path had narrowed |
| 2.5 s | Requests for repairs are dropped for want of room, and repeated. Viewers who hear nothing send checks. What comes in rises from 900 to 4,900 packets a second, takes the whole pace, and media stops |
| 20 s | The crowd closes its connections. Half a second of that cuts the limit to 37%, and 37 earlier viewers are shed |

**Fixes,** in `overload/rush.go` but where another file is named.

| Cause | Now |
|---|---|
| Requests were not counted | The door reports its packets. Seats leave room for them, twice while they are new. Media gives them what its bursts would take, but keeps 1.25 times its mean, since they may take another path |
| An unmeasured path was filled before any feedback | An edge that has viewers seats only what its bursts have been seen to carry. Beyond that it may double in a second, or grow by a quarter once bursts meet a queue |
| A paced path is never full, so its limit lapsed after 20 s, amid the crowd. That is why a collapse came back | It does not lapse while a crowd is asking (`path.go`) |
| Goodbyes passed for a narrow path | A cut adds back the part of the requests that is new |
| In an overflow, repeated requests raised the limit on packets | Heavy loss raises no limit |
| A dropped request for a repair came again 13 times a second | It waits for the viewer's next tick (`edge/repair.go`) |
| What came in could hold media back by 1,024 packets, which on a small path is over a second | By 50 ms (`transport/throttle.go`) |
| A stated rate made way for requests, but its seats did not, and it remembered them for seconds after they had ended | Newcomers are refused while new requests take over a tenth of it. Those that have ended are left out of its overhead |
| Too few of the newest were shed | Repairs and checks count against them, though not against earlier viewers |

A refusal for the first two has the limit `rush`. The lab's judge accepts it only if a crowd was asking, and the edge's path is limited or its audience was growing.

| Failing seeds | Before | After |
|---|---|---|
| `collapse-crowd` | 9 of 12 | 2 of 48, with no promise broken |
| `flood-packets` | 13 of 20 | 3 of 120; one breaks a promise |
| `flood-bits` | 3 of 20 | 7 of 40, all refused a little early; one also breaks a promise |
| `squeeze-bits` | 27 of 200 | 6 of 200 |

The last column is from several late stages of the work.

With real processes, in single runs on four cores of a shared machine. The figures are the shares of the first viewers that had a picture at the worst second; in `kill-one`, half are on the edge that dies.

| Case: viewers, crowd, packets a second | During the trouble | When the crowd leaves |
|---|---|---|
| Surge: 440, 640, 8,000; and 610, 900, 11,500 | 100% | 100% |
| Surge: 480, 1,300, 9,000, twice | 100 and 99% | **50 and 26%** |
| Surge: 330, 1,050, 7,000 | 99% | **65%** |
| Surge: 480, 1,300, 9,000, with `--max-mbit 40` | **26%**, and all from 7 s on | **60%**, before the last change |
| `kill-one`: 1,400 at 23,000 | 50% | |
| `kill-one`: 1,550 at 26,000; 1,130 at 18,500 | **42 and 39%**, and all from 8 s on, with no second collapse | |

**Tries that failed.**

- Pricing a seat on an unmeasured path at its lowest layer left 22 of 40 floods failing: nobody is lowered for a limit that is not known. Doubling each second whatever the queue left 9 of 60.
- Growth of a quarter a second for everyone refused ordinary ramps on wide paths. So did taking any loss in a burst for a limit, in `links/snug` and with phones. A steady ramp is now always let through.
- Holding a cut to a quarter at most took `squeeze-bits` from 34 seeds of 200 to 28. The 50 ms above took it to 6.
- Doubling all requests, not only the new, kept the door shut with a third of the path idle.

**Cost.** While a crowd keeps asking, an edge seats fewer: about 300 where 400 fit, in the case above. On a wide path, a crowd many times an edge's audience is refused for some seconds, unless `--max-mbit` is given.

**Open.** `TestKnownIssues` in `internal/sim` has each of these.

- Requests that alone fill the path. The edge cannot stop them from arriving, so no fix is possible there.
- A flood at an empty edge. It has nobody to protect, and a bound would slow every restart.
- A few seeds of a flood, and of a path that narrows to a seventh. The first keyframe on the way overflows a short queue, or cuts come too slowly.
- A flood is refused a little early where its requests take another path. That breaks no promise.

Three more are open for lack of time. Each is an entry of `TestKnownIssues` too. The simulation's TCP sends no acknowledgements, and none of the three showed there
at the real sizes (one seed each), so the schedules have about half the viewers, and a tighter path or a larger crowd.

| Test, and its schedule | Failing seeds | Control |
|---|---|---|
| `goodbyes-overflow-the-path`, `collapse-goodbyes` | 9 of 10 | None of 10 if the crowd stays |
| `a-stated-rate-lets-a-crowd-in`, `collapse-stated-rate` | 10 of 10 | None of 4 without `--max-mbit` |
| `movers-overflow-the-path`, `collapse-movers` | 9 of 10 | None of 5 if no edge dies |

- A thousand connections that close at once overflow a small path for half a second. A third to three quarters of the pictures are then missing in two or three seconds in a row.
  The longest gap in three real runs was 2.3 s, which is within P6.
- With a `--max-mbit` on a path that runs out of packets first, a crowd stops nearly all pictures, some for up to 6.6 s. We first blamed the requests' share of the stated rate,
  but on a path with no limit of its own, no picture stood in the simulation. In the real trace the edge has found no limit when the crowd comes, goes from 240 viewers to 324, and cuts only after the queue has overflowed.
  Probably the stated rate paces the keyframes that would have measured the path. Applying `provenRoom` under a stated rate as well did not help in any of 5 seeds.
- In `kill-one`, up to a fifth of the healthy edge's viewers still lose the picture at a time, for up to 2.5 s. The cause is the path, not the core that both edges share:
  the real case of 1,130 viewers lost none at 60,000 packets a second. In the simulation, the movers' requests and first frames overflow the survivor's queue while its core is 14% busy.
  [Joins at a slow core](joins-at-a-slow-core.md) were another bug: there the path drops nothing, and the healthy edge's viewers keep their picture.

## A limit before anything is lost

Traces of the open cases showed that an edge often had the evidence and no limit. The list above is from before these fixes, which are in `overload/path.go`.

| Seen | Now |
|---|---|
| Under a stated rate no burst outruns the path, so a queue of requests and media set no limit until it overflowed | A queue that most viewers meet under a crowd's requests sets one |
| An empty edge timed nobody for its first second, and by then feedback was being dropped | Its first dozen viewers are timed at once, and it refuses newcomers for a second once they meet a queue |
| In a real `kill-one` the survivor lost 30 to 60% for over 10 s with no limit. A queue of 20 ms showed no waits, and its shard was starved | Heavy loss for most viewers, under a crowd and a quarter above the best rate seen, sets one |

| Failing seeds | Before | After |
|---|---|---|
| `collapse-stated-rate` | 4 of 4 | 2 of 36 |
| `cold-flood` | 12 of 12; in the first four, 82 to 170 had a long gap | 13 of 30; in ten of those, 8 or fewer break each promise |
| `flood-packets` | 2 of 40 | 1 of 312, with no promise broken |
| `flood-bits` | 7 of 40 | 3 of 40, all only refused a little early |
| `squeeze-bits` | 5 of 60 | 4 of 60 |
| `collapse-movers` | 18 of 18 | 6 of 6 |

With real processes on six shared cores, `kill-one` with 1,130 viewers left 5% a picture at the worst second, before and after. From 8 s on it was 30% before and 88% after, in one run each. The edges' one core was starved in both.
Two surges side by side kept 100 and 83% of the pictures while the crowd came (480 and 330 viewers), and 30 and 98% when it left. In the second, one edge seated 32 more in lulls of the requests. We did not run the earlier code beside them.

**Tries that failed.**

- Charging each request to the port as it passes. Real surges then kept 71 to 99% of the pictures through the goodbyes, against 61% without. But where requests take another path, media ran 0.4 s late, and `overload/packets-10x` failed.
  Giving media that back within half a second cured it, and let the crowd itself take 30 to 43% of the pictures.
- Charging only the closing of connections so. The two real surges kept 89 and 99% through the goodbyes, in one run each, but `collapse-goodbyes` failed 12 seeds of 12. It was left out for lack of time, and is the best lead.
- Slowing media to half of its need once a queue showed that requests share the path, and repairs ahead of all new frames. Neither lowered the failing seeds of `collapse-movers`.
- Learning the feedback's delay faster. Rounds were judged later, and `cold-flood` failed 30 seeds of 30. Shedding at the first cut changed nothing.

**Tests.** The schedule `collapse-crowd`, `TestMostSeedsOfAFloodKeepThePromises`, `overload/rush_test.go` (among them `TestAShortQueueThatACrowdOverflowsIsLimitedThoughNoWaitShows`), `TestWhatComesInDoesNotSilenceASmallPath` and `TestARequestThatFindsTheEdgesPathFullIsAnsweredInTheViewersNextTick`.

## Repairs, goodbyes and slack

The lists above are from before these fixes. We logged each sample of the controller beside the queue's counts again, on processes and in the simulation.

| Seen | Now |
|---|---|
| An edge that was late for its own pace charged each repair 250 ms, for a queue that the repair goes ahead of. Media that was 0.4 s late thus lost a group for each lost packet. This was the main cause | The charge holds only for an edge that is late for want of a processor (`edge/late.go`) |
| Goodbyes filled the path for a second, while media went on into the overflow | Media yields two packets for each connection that closes, 200 ms ahead at most. It has the path back as soon as the requests end |
| A crowd asks in waves. Probes passed in the lulls, which halved the room kept for requests, and 49 more were seated | That room is kept however probes go |
| After a shed the path stayed 92% full, and took 10 s to make up a lag of 0.5 s | Recent viewers are shed down to 85% |

`collapse-goodbyes` failed 5 seeds of 5 with the yield alone, and none of 5 with the repairs too. It has seeds in CI now.

On processes, on five cores of a busy machine. The shares are those with a picture at the worst second, and from 7 or 8 s on.

| Case | Before | After |
|---|---|---|
| Surge: 480, 1,300, 9,000 | 87%; 71% | 99%; 98% |
| `kill-one`: 1,550 at 26,000 | 39 and 100% | 50 and 97%; 50 and 98% |
| `kill-one`: 1,400 at 23,000 | 50 and 83%; 50 and 100% | 50 and 96% |
| The lab's `overload/kill-one` | 2 of 6 failed, on ten cores | 0 of 6 |
| Surge: 370, 1,150, 7,300, a size drawn afterwards | Not run | **49%**, in the three seconds of the goodbyes; all while the crowd came |
| `kill-one`: 1,220 at 20,500, likewise | Not run | **28 and 81%** |

So the two cases that first showed it pass, and sizes near them still fail. We had no time to trace those two runs. `goodbyes-overflow-the-path` now has a smaller path, `tight-goodbyes`, where a few pictures stand in 2 seeds of 5.

One of those two failures froze 96% of the healthy edge's viewers as the movers came. We could not repeat it under a trace, so we do not know that it had this cause, nor that 0793b20 had made it likelier. In the other the whole fleet stood from 31 s on, as the machine's load rose.

**Cost.** While a crowd keeps asking, an edge seats fewer. `flood-bits` is refused a little early in 9 seeds of 40, where it was 3. A crowd's goodbyes delay media by up to 0.5 s, also where they take another path.

**Still open: `movers-overflow-the-path`.** The survivor's path is 76 to 85% full, and the movers' requests take another fifth. In 4 seeds of 15 nearly all its pictures stand for over 1 s.
A little loss has every viewer ask for its holes 15 times a second. What comes in rises from 1,000 to 4,800 packets a second on a path of 6,000, which keeps up the loss. These did not cure it, in 8 to 15 seeds each:

| Try | Seeds in which most pictures stood |
|---|---|
| Yielding to every request as it passes | 6 of 8, and floods failed |
| Repairs ahead of all else, and up to 1.2 s later | 2 of 15, but more movers were late, and the edge sent half as much again as its limit |
| The same, and media waits for all that comes in | 4 of 15 |
| No probes during requests; and media held to 0.9 or 0.7 of its need | 3, 5 and 7 of 15 |
| Filling the path to 75% of its packets | 1 of 15, and as many movers were late |

Not tried: making the newest viewers surplus by the requests and the feedback of the moment, so that the oldest keep their picture.

**Since then.** With [credits and the ledger](../join-credits.md), `a-stated-rate-lets-a-crowd-in` no longer showed in 100 seeds, and `collapse-stated-rate` is an ordinary schedule.

`TestKnownIssues` now has `requests-fill-the-path`, `a-flood-at-an-empty-edge`, `a-flood-is-not-always-carried`, `a-flood-is-refused-early`, `a-narrowed-path-is-slow-to-learn`, `goodbyes-overflow-the-path` and `movers-overflow-the-path`.

## Repairs after the goodbyes

Seed 2 of `collapse-goodbyes` failed at 138626ad, as 1 of 16 did at f187c207. An edge that was behind its own pace gave repairs no grace, so a packet that was lost again and again in the overflow cost its group.
For 1.5 s after more connections have closed than media could yield to, repairs now get 450 ms of grace (`TestRepairsGetSomeGraceJustAfterACrowdsGoodbyes`).

| Change | Failing seeds of 40: `collapse-goodbyes`, `tight-goodbyes` |
|---|---|
| None | 1, 4 |
| Yielding one packet for each goodbye; or four | 0, 5; or 1, 16 |
| That grace whenever the edge is behind its pace | 0, 3, but it repairs frames that are stale for good |
| A grace of 900 ms after goodbyes | 0, 2 |
| The present one | 0, 2 |

The sample is small. In one seed of `tight-goodbyes`, 51 pictures now stand for over 1 s, where 7 did.

## Floods, after the bound on a path's queue

While a crowd swamped a path with a short queue and no limit, late reports of loss raised its estimate from 6,000 to 7,400 packets a second, which hid the overflow. An overflow under a crowd now raises no estimate.
That ended the collapse in seed 2 of `collapse-movers`, which `TestKnownIssuesHideNoOtherFailure` runs. Without the condition on a crowd, the model's flood shed 226 viewers.

`cold-flood` still fails a quarter of its seeds. Its cuts cut nothing for 2 s, since each adds the new requests back. Adding them only at the first cut left 16 failing seeds of 40, against 17.
Taking 8% of loss for a swamped path left 15, as many as without. [The deep queue's file](deep-queue-keeps-collapsing.md) has the other schedules' figures.

## Goodbyes on a stated path

One seed of 200 of `surge-stated-bits` failed at dabbdca7, which was 52. A crowd of 210 closed its connections at two edges of 3 Mbit/s. Each segment is charged 600 bytes, and on a stated path no bound held for that charge, so media stood for over 0.5 s. With a keyframe behind that, one picture stood for 1.3 s.
Requests and handshakes now book the path for 200 ms ahead at most, as goodbyes do on a learnt path, and are still counted in full. None of those 200 seeds fails.
The cost is that media can follow a longer burst of requests into a deep queue. The test is `TestABurstOfRequestsIsCountedInFullButHoldsMediaBackOnlyBriefly`.
