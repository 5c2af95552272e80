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

## What is left

A policer gives no warning. If the first overflow also makes viewers ask for a keyframe, the sender cannot be asked again for 2 s, and all who have just risen stay too high for that long.
Only raising layers slowly on every edge would prevent that, at a cost of seconds for each kickoff. Holding back just those who are due to fall would halve the number who freeze, by reckoning. Neither was built.

In the run that froze viewers behind a queue of 12 ms, the edge stopped lowering layers for 0.2 s just as it reached 50 viewers. Probably a first limit that was too low had been disproved, and was lifted outright. Staying wary after that was not tried.

The scenario `link-unstated` still fails. In one run it had 114 clean viewers for each Gbit/s, with 85.5% in use and a delay p99 of 92 ms. The links overflowed at the failover, before any edge had logged a lowered layer, and a witness that loses a packet is not clean.
