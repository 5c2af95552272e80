# The viewers behind a link are one connection

**Problem.** Viewers behind one provider's congested link froze for most of the time. And on an edge's own link, if that is not stated, the detectors of `overload.path` use 77%, let a crowd freeze most viewers, and never settle behind a policer.

A link serves in order, so any viewer's report acknowledges all that was sent to anyone before. That gives one delay and one loss, and one controller can run on them.

**Decision.** That controller runs for groups of viewers. It does not replace `overload.path`, because it is worse in some schedules, and that [was mended instead](unstated-links.md). [one-connection.patch](one-connection.patch) has the replacement, and applies to 5b8c1f1c.

## The controller

The link is busy while the quickest eighth of the trains wait 10 ms, or 3% more is lost than the viewers' own links explain. What it delivers between two such trains is its rate. The pace restarts at 97% of that, and rises as CUBIC's window does.
Loss without a queue gets a trial first: only the pace falls, and if the loss stays it is the viewers' own.

## Finding groups

Each viewer has one word, with a bit for each eighth of a second in which its packets met a queue or were lost. It goes by the time of sending, so distance does not matter. A likelihood ratio compares it with a group's, as in RFC 8382.
Prefixes are not used, not even as a first guess. So a newcomer joins its group only after it has shared some trouble.

Members take turns on one atomic clock, on any shard. A turn is booked before it is used. Otherwise all would send their keyframe's first train at once.

The table has `providers-are-congested` and real processes, with 47 of 141 viewers behind a link of 45% of their top layers. The steps came in this order, on few seeds, and some rows have several changes.

| Step | Schedule | Processes, 60 ms queue |
|---|---|---|
| No groups | 6 of 6 seeds fail, with up to 60% of the time frozen | Frozen 27 to 82% of the time |
| Groups that wait for their first measurement | 4 of 6 seeds fail | Frozen 0.1% from 16 s on, but gaps of up to 4.4 s before |
| A group that suffers starts at a third of its load, and those who leave one take their part of its limit along | 3 of 12 | Gaps of up to 3.5 s |
| Only the edge's own queue, and not a minority's, hides a bin | 2 of 12 | Gaps of up to 2.6 s |
| Suffering viewers join on less evidence. The schedule's providers have at most 40% of the viewers, where they had 50% | 1 of 200 | Frozen 0.0% from 16 s on, also behind 700 ms. The longest gap before that was 1.3 to 3.2 s in four runs |

Behind a policer, bursts first proved too much, and its viewers collapsed again and again with 10% lost. Layers now go at most 1.4 times beyond what was sustained, and a policer is remembered for 40 s. One run then lost 0.7%.
The first gap depends on where in a group of pictures the link narrows. If the first lower keyframe is lost, the next comes 2 s later.

**Wrong guesses.**

- That a group which chance has formed is harmless. When the edge's own link was full, parts of its audience formed groups and got limits. A quarter of the viewers must now have been spared.
- That a viewer who leaves a group can have its layers back. Two providers that narrow together form one group. When it split, half of it rose to the top layer at one keyframe.
- That a trial which fails shows the viewers' own loss. Those who had yet to join kept the link full, and 85% passed for usual.
- That pacing a group harder always helps. It only gives the link to those outside, so the pace has a floor of 1.4 times the lowest layers.

**Groups on the edge's own link.** Commit 2236ff21 was taken out once, because 46 of 54 viewers stayed low after a path had widened. Those whose turn comes last in each burst meet the edge's own queue at the same moments, and so formed a group. It then took each of the edge's overflows for its own.
Bins of an eighth of a second cannot show that, but slots of 10 ms can: the edge's queue troubles all trains of a slot, and a provider's only some (`census.go`). `collapse-goodbyes` failed 5 seeds of 12 without that rule, and none of 10 with it.

**Two providers in one group.** The quickest trains were the wider link's, so the narrower one overflowed unseen, and its viewers were frozen 8.7% of the time in one seed of 30. A group now splits when a quarter of it has troubles alone. In that seed the two parts measured 6.4 and 4.9 Mbit/s, for links of 6.6 and 5.0.

On real processes afterwards, in one run each behind 60 and 700 ms, the provider's viewers were frozen for 0.0% of the time from 16 s on. Their longest gaps before that were 2.7 and 1.6 s, and 78 and 74% of the link was used.

**Cost.** A viewer outside any group pays a load and a compare for each tick and train, and about eight atomic stores a second. That was not benchmarked. A group's layers climb slowly, and its link is used to about 77%.

## The same controller for the whole edge

The patch deletes ten files of detectors and the surcharge on small packets. It limits bits and packets apart, and paces nothing until the link has been full, so an audience without feedback is not held back.
It seats viewers on a token bucket only for a rate that was sustained. It also holds raises of layers to 1.6 times what bursts have proved, which cut the frozen viewers of `crowd-fills-a-link` from 99 to 21 in six seeds.

These are sums over the same two seeds, from several stages of the patch. *Froze* is a gap over 1 s.

| Schedule | In use, % | Froze | Dropped packets | Delay p99, ms |
|---|---|---|---|---|
| Keyframes like Tidewater's, 50 ms queue | 79→90 | 12→5 | 2,175→2,199 | 95→114 |
| Policer with a bucket of 500 ms | 81→90 | 203→40 | 138,411→14,173 | 619→493 |
| Halving, 20 ms queue | 54→73 | 30→0 | 19,895→5,539 | 225→240 |
| `token-bucket` | 91→94 | 40→1 | 1,274→181 | 75→49 |
| `narrows-under-a-few`, which now passes | 100→94 | 45→25 | 21,176→698 | 627→82 |
| `narrows-short-queue` | 66→95 | **51→84** | 5,170→5,043 | 51→75 |
| `narrows-deep` | 69→84 | 120→108 | 2,365→2,392 | 163→208 |
| `overstated-crowd` | 80→92 | **0→9** | 0→519 | 198→356 |
| `swell-bits` | **73→60** | 0→0 | 0→63 | 244→230 |
| `tight-kickoff` | **69→56** | 0→0 | 119→0 | 332→320 |

In `narrows-deep`, 31 viewers asked again, where 11 did. On real processes behind a policer, one run used 88% of the link, dropped 0.6% and sent nobody away. But 14 of 84 viewers froze once, for up to 2.5 s.

**What is left before it can go in.**

- The first overflow. Layers rise at one keyframe, and a quarter of a second passes before its loss is reported. Two seeds in six of `crowd-fills-a-link` still freeze a tenth of the viewers.
- A narrowing behind a deep queue is measured after 1.5 s, since a keyframe leaves in so few slots that they give only one point.
- A limit on packets that was measured with a keyframe keeps seats from a crowd of small packets.
- At its first run, nine of the model's tests of the path failed, among them those of jitter and of silence. They were not run again. Most schedules were never run, nor were browsers or several shards.

**Lessons.** A train that is lost whole is reported late, so a heavy loss is first measured too low, and must be measured again. Newcomers take a standing queue for none, and made the allowance for jitter grow to 40 ms.
Viewers who had been sent away came back as failovers, and took the room that was meant only for probing layers.
