# `links/snug` fails in some runs

Ids: none

State: partly fixed

Found by: collapse.md

Of eight runs with seed 1 on a busy machine, five passed, two had one late frame, and in one both edges said `full` for 30 s. Two of three earlier runs had narrowly broken P6 too.
b88c99b passed five of five. 
## One frame is just over 1 s late

**How it shows.** One viewer of 1,058 gets one frame 1.01 to 1.09 s late, which breaks P6.

**The trace.** In all three records that we have, it is frame 721 or 732, sent within 0.6 s after the keyframe at 33.0 s. A requested keyframe had gone out only 0.85 s before that one.
Each viewer had two or three gaps of 0.4 to 0.8 s just before. So two keyframes and some repairs probably queue on a link with little to spare, whose queue holds 0.8 s. We did not trace the packets.

We cannot show that it is new. In the edge's rig, the same 5 of 3,000 viewers have a late frame now as at b88c99b, and [phones-and-wifi.md](../phones-and-wifi.md) already lists them.

**Test.** `TestOnASnugLinkNoFrameRunsLate` in `internal/edge` was expected to fail, and passes since [the fixes for poor links](poor-links.md). The rig also counts frames that the lab would excuse for a lost repair.

## A false limit held while those whom it refused kept asking

**How it showed.** Once, on loopback, the edges began to refuse in the fifth second, and 728 of 1,058 were refused, which breaks P4. In the simulation, an edge whose path had narrowed for one second was still refusing 10 s later, in 10 seeds of 10.

**The trace.** We caught one more such run, with a log of each sample. One edge went from 150 viewers to 21 in six cuts, on a path that had no limit. There were three causes.

| Cause | Now |
|---|---|
| A snug link is seldom idle, so most slots had one or two timed trains. Their own waits, of 20 to 150 ms, passed for a queue that all share, at any rate. So did their 2.5% of loss | `overload/links.go`. What differs between one slot's trains is their own. A wait counts only beyond that, and if no later train passed it. Loss counts beyond the usual, by more than chance |
| Nothing but 20 s without a crowd ended a limit | `overload/doubt.go`. It is lifted once the path has carried half as much again, in bits and packets. Less will do if the path was once seen to carry twice the limit |
| The room for requests and for wariness left too few viewers for any burst to reach the limit, and a probe that made way for requests proved nothing | Probes grow while they pass, and that room halves with each after the first |

| `narrows-briefly` | Before | After |
|---|---|---|
| Seeds that still refuse 10 s after the path has widened | 6 of 6 | 1 of 36 |
| Viewers of 360 who are refused from about 4 s after it | 190 to 248, counting the first 4 s too | None in 6 seeds of 36, 35 or fewer in 27, and 43 to 109 in three |

`links/snug` then set no limit in three runs of three.

**Tries that failed.**

- The weaker evidence for every limit. A true one was lifted under a crowd in 3 seeds of 36 of `collapse-crowd`, and the path overflowed within a second. Letting the audience grow by only a quarter a second did not prevent that.
- The stronger evidence alone. 14 seeds of 48 still refused after 10 s: a few viewers cannot make a burst of that many packets.
- A time since the path was last full. True limits go 4 to 7 s without.
- Holding more media back for a probe. It delayed everyone and proved little more.

**Cost.** On a true limit a probe is sometimes 1.44 times the limit or more, for 0.1 s, which a short queue drops in part. Where viewers' own waits scatter, a shared queue must be longer to be seen.

**The reason.** An estimate was told as a fact. An edge now says `full` of a learnt limit only if a probe has run into it and the path was full within the last 2 s, and otherwise `measuring` (`overload/estimate.go`).
With that alone, 3 seeds of 48 still had a false `full`. So the path must also have been full 2 s or more after the overflow that set the limit.
One seed of 48 then had a wrong limit that the viewers' own loss kept confirming. So a limit is never confirmed on a path that has carried a quarter more.
We considered saying `measuring` of every learnt limit. That needs no rule, but a path that is truly full would then be "measuring" for the whole event.

**Open.** The edge refuses until a probe has passed and its audience has grown back, as a rule 4 to 7 s. Until it has tried, it cannot tell a path that has widened from one that has not.
With a stream that has no bursts and links that all queue, a wrong limit rises with the audience but is not lifted.

**Tests.** `TestAWrongLimitRisesThoughAllLinksHaveQueuesOfTheirOwn`, `TestALimitIsLiftedSoonAfterABriefNarrowingThoughTheRefusedKeepAsking`, `TestALimitThatIsRightIsNotLiftedForACrowd` and `TestRoomIsBack10SecondsAfterAPathHasWidened`.
That last one first required six seeds of six, and so failed after one change in six, at the known rate of 1 in 36. Its seed 2 did at f2cc1a9. It now allows 3 of 48, which is stricter if the true rate is over 6%, and laxer below.
It also fails if any of its seeds has a false `full`. `TestKnownIssues/a-limit-lasts-over-10-seconds` is expected to fail. A `full` during the narrowing itself is true, and is excused. The refusals in the table were counted while 4 s more were excused; without those, 89 to 126 viewers are told `full` in 12 seeds.

The simulation and the lab also accepted `measuring` for 10 s after a path had been full, which hid the open part of this bug. They now accept it no longer than `full`, and `TestKnownIssues/a-limit-outlasts-its-cause` is expected to fail again.
