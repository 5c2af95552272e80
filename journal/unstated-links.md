# Filling a link that is not stated

**Problem.** A crowd that came to an idle edge on an unstated link froze most of its viewers. Behind a policer the edge lost a fifth of its packets for good. Behind any queue it used about 78% of the link, and 62% if the stream had audio.

**Decision.** `overload.path` stays, and the faults below were fixed in it. [Replacing it](one-connection.md) would have had to win some sixty schedules at once, and a trace of each sample showed that a few causes explained most of the loss.
So the package has grown, and has two controllers: `path` for the edge, and `bottleneck` for groups. Running `path` for groups too was not tried.

Figures are from the simulation, unless they say otherwise. The schedules `crowd-fills-*` bring 1.2 to 1.5 times what a link of about 20 Mbit/s carries on the lowest layer.

## What the traces showed

| Cause | Change | What it gained |
|---|---|---|
| Loss was weighted towards receivers that had been clean. When all lose, those are the lucky ones: 70% was read as 20%, and a link of 15 Mbit/s as 95 | All count alike once the clean ones lose too, or are under a twentieth | With the next two rows, and in three seeds before and four after: 64 frozen and 293 who asked again became 91 and 14 behind a policer, 86 and 97 became 5 and 26 behind a short queue, and 85 and 15 became 3 and 0 behind a deep one |
| A policer took two groups to detect, and a limit that was too high was never cut without a queue | `drops.go` measures the rate between two drops, and takes the cut back if the loss does not fall | Rates within 2% where the loss was light, and 7% low where it was heavy. Dropped packets fell from 57,000 a run to 2,600 |
| The limit was known at 42 viewers, and ignored until 50 | From 13 troubled viewers on it is provisional: it sets the pace and the layers, and no seat | `narrows-under-a-few` went from 10 failing seeds of 12 to none of 30 |
| All layers rose at one keyframe, to three times what had been seen to pass | While most viewers have had trouble with the fastest bursts, layers keep to what has passed, and bursts to 1.5 times that | With drops in a queue of under 15 ms counted as a queue: from 114 frozen in 12 runs to 4 in 18 |
| Each audio packet was charged 600 bytes | An edge without `--max-mbit` charges true sizes, since it learns a limit on packets of its own | With audio, from 62% to 86% in use, and nobody shed |
| Seats and layers both stopped at 85% | Layers fill a settled limit to 92.5%. They can be taken back when a crowd comes | From 85% to 88% in use |
| After its hold, a policer's bursts lifted the limit at once | It rises by 1.7% a second, and only for layers if there are any | The next overflow loses packets for a fraction of a second, and costs no seat |
| A few viewers' own queues put every probe off | A probe that awaits its burst is put off only by loss | A wrong limit on jittery links rose in 7 model seeds of 8, where it did in 2 |
| A backlog's rate was measured before its loss was reported | It is measured again | `narrows-deep`: 139 viewers asked again in 24 seeds, and now 106 |

| Queue, 8 to 12 seeds each | In use | Delay p99, ms | Seeds in which anybody froze for over 1 s |
|---|---|---|---|
| 12 to 30 ms | 88% | 125 | 2 of 12 |
| 40 to 120 ms | 87% | 91 | 0 of 8 |
| 0.4 to 1 s | 88% | 90 | 0 of 8 |
| A policer | 94% | 112 | 9 of 12, and a sixth of all viewers |

The rows for 40 ms and more were measured before layers stopped leaving room for keyframes.

These runs had real processes behind `tbf`, with a third of the viewers stock Pion, on a busy Xeon. Each row is one run. Nobody was sent away.

| Link | In use from 20 s on | Froze for over 1 s | Longest gap |
|---|---|---|---|
| 43 Mbit/s, 700 ms | 89% | 0 of 91 | 0.8 s |
| 43 Mbit/s, 12 ms | 85% | 7 of 74 | 1.3 s |
| 61 Mbit/s, 12 ms | 87% | 0 of 115 | 0.6 s |
| 43 Mbit/s, a policer | 89% | 0 of 91 | 0.7 s |
| The same again | 90% | 26 of 105 | 1.9 s |
| 61 Mbit/s, a policer | 86% | 6 of 118 | 1.4 s |

## Wrong guesses

- **That the edge can tell whether bits or packets are short.** Three forms of that inference were tried, to fill only a path that is short of bits. Each was wrong on some paths that limit packets, which then ran 91% full and lost frames in 2 seeds of 12. Or it found no evidence, as with a thick stream, whose packets are all alike. Giving the last part to layers alone needs no such knowledge.
- **That a longer window measures a policer better.** Extended to the cut, it took in a keyframe whose loss had yet to be reported, and raised a right 18 Mbit/s to 27.
- **That a short queue is measured like a bucket.** It stands empty between frames, so 15 Mbit/s were read as 5. Counting only slots with traffic then gave 24 for 19, until the time in which the queue drains was counted too.
- **That pooling sizes would do,** as on a stated link. With audio it reached 69%.
- **That several cuts of one overflow can each be compared with the last.** A bucket that runs dry is cut by a tenth at a time, and passed for no bucket. Compared with the first in every respect but one, a narrowing passed for a relapse, and was held for 40 s.

## What it costs

- If 13 to 49 viewers share a congested link of their own and are most of an edge's audience, everybody is lowered. A crowd from elsewhere is then refused as `measuring` for about 5 s.
- Layers no longer leave room for large keyframes. With keyframes of 230 ms the delay's p99 is 185 to 240 ms.

## The first overflow, and what came after it

At that point `shaper.sh` failed 5 runs of 6, and `link-unstated` failed. The method was again one line for each of the controller's samples, from real processes and from the simulation.
The figures for a policer are the viewers of about 67 who froze for over 1 s, as a mean of 16 to 40 seeds of `crowd-fills-a-policer`.

| Cause | Change | What it gained |
|---|---|---|
| All layers rose at one keyframe, to twice a policer's rate | `ramp.go`: above 20 Mbit/s they rise to 1.5 times what the path has sustained, and the oldest viewers go first | 16.6 became 6.5 at a factor of 1.43 |
| An edge that fills from empty has only newcomers, so none counted as worth sharing a delay with. The newest were held back, and repairs were given up | They share the delay of an overflow | At a factor of 1.25, 3.7 became 0.04. Without the ramp it leaves 14.1 |
| A probe of 1.29 times the limit overflowed a short queue, and that was taken for a narrowing | A settled limit is probed by a tenth, and a probe's light loss cuts nothing. A cut of under a tenth leaves it settled | With the ramp, from 86.5% to 89.4% in use behind a short queue, and half the drops |
| The viewers' demand has 6% of padding in it, which an edge without a door never got back | Layers get what is not sent | About 3.5 points. With the row above, real runs went from 76 to 87% in use to 91 to 93% |
| A short queue reports a probe's loss late, so the limit settled 8% too high | It is trimmed by what its own pace loses | Drops went from 1.3% in one real run to 0.4 to 0.9% |
| The viewers with the largest keyframes lost a third of each, and were too few for a vote | Bursts are then paced at 1.25 times the best rate, which lowers nobody | 4 real runs of 4 passed, and 3 of 4 before |
| A first limit from a short burst was a third too low, and 5 viewers were shed just as its probe left | Nobody is shed for up to a quarter more until a probe has tried it | None was shed in 2 runs, and 5 in 1 before |
| A limit lapsed because its own pace kept bursts from running into it. The next keyframe then left at any rate | Bursts stay near a lapsed limit, their first queue brings it back, and it does not lapse as the audience grows into it | See the scenario below |
| One edge had 68 viewers and its neighbours 60 | A learnt path spills its excess, as a stated one does | 10 viewers with too low a bitrate became none |

**The ramp's factor is a trade-off.** Viewers of a wide link pay for it. With keyframes of four frames, going from the lowest layers to five times their rate takes about five groups, where it took one.
Large keyframes prove more, and so does any earlier audience. `kickoff` and `link-unstated` lose no clean viewer to it.

| Factor | Froze | `providers-are-congested` and `steady-links-narrow` |
|---|---|---|
| 1.25 | 0.04 | 7 seeds of 20 fail, since viewers wait up to 12 s for their top layer |
| **1.5** | 2.3 to 3.7 | None of 120 |
| 1.75 | 6.3 | None of 40 |
| 2 | 8.4 | None of 40 |
| None | 14.1 | None of 40 |

**Tried without a gain.**

- Waiting longer for a policer's loss to be reported, or discounting its rate by a fifth of that loss. The rate is still up to 17% too high in the simulation, but the freezes come before it matters.
- Unlimited repairs, and leaving received packets out of a policer's pace.
- Letting a policer's rate grow only as the load follows. A crowd from elsewhere then waited over 8 s.
- Counting any wait of 10 ms as a full path. On jittery links no wrong limit rose again, so that now needs a low scatter.

`link-unstated` then passed both runs, with 126 clean viewers for each Gbit/s, 87% in use and a delay p99 of 92 ms. It failed 3 runs of 4 while a limit could still lapse for good.

Real runs on a machine whose host took most of its time froze and shed many viewers, before and after. A stall of the receivers looks like a deep queue.

## What is left

- Behind a policer, 7 seeds of 40 still freeze or lose somebody, and 3.4% of all viewers freeze once. The aim is 1%.
- A crowd of 1.9 times a link of 29 Mbit/s that came in 7 s was seated beyond a policer's rate, and 4 and 9 viewers were sent away in two runs.
- The package still has two controllers. Neither is enough alone: `bottleneck` [lost several schedules](one-connection.md) as the edge's controller, and `path` has never been run for groups.
