# A queue that drops on an edge's path

**Problem.** On rented machines, an edge whose interface dropped packets steadily never recovered ([scale.md](scale.md), runs 4 to 9).
The edge could not see the drops, and `--max-mbit` has no default, as a node cannot know its path.

To reproduce it, edges went into network namespaces behind `tbf`, which passed about three quarters of their packets from 14 s on.
With 1,000 viewers of a thin stream on each of two edges, and both paths narrowed, the queue dropped 54,000 packets a second of
which 15,000 passed, and still 2,000 to 12,000 a second half a minute later. The edge had sent 97,000 repairs in two seconds: a
viewer may save up 512, which is two thirds of a second of the full stream but half a minute of the thin one.

## What was tried

One run each, both paths narrowed, 2,000 viewers. About 700 fit on each edge.

| Design | Outcome |
|---|---|
| Pace every edge at twice its mean, always | Not built. It would delay every keyframe on paths that need no pacing |
| Each shard learns a rate from its viewers' loss, and a shard's repairs are bounded | The drops end, but visits run 300 ms late, so one lost train is 600 ms of silence. 2,056 moves, against 80 before |
| And the newest 10% are sent away every 250 ms while visits are late | No more moves in circles, but only 390 of 1,000 stayed: the backlog of those who stay takes a group to clear |
| Sending away once a group | 229 stayed. One shard had given up its limit and took the path from the other |
| **One rate for the whole port, and sending away only after 1 s of lateness** | 540 to 670 stay, and the queue drops a few hundred packets a second |

`scenarios/scale/bottleneck.sh` narrows one edge of two, so that those who are sent away have somewhere to go:

| | Dropped by the queue | Clean viewers | Violations of P6 |
|---|---|---|---|
| Release 0.1.0 | 76,627 | 74% | 72 |
| Three builds of this design, as it changed | 10,505; 15,478; 8,650 | 92%; 68%; 98% | 28; 22; 14 |

**It is not a pass.** The violations that we looked at lie within 3 s of the narrowing, before feedback has come and the limit has fallen.

## Telling the path's loss from viewers' own

Loss on a viewer's link must not slow the others, and 2% everywhere is not congestion. So loss is counted by the 50 ms in which the
packets left, and each viewer has one vote on each such slot. `internal/transport/bottleneck_test.go` is the model that was used.

| Wrong guess | How it showed | Now |
|---|---|---|
| Only viewers with a clean record need vote | A full queue drops the same viewers' packets each time, and they lose their vote. The model took 4 s to notice | A quarter of all packets lost needs no jury |
| Two overflows prove a bottleneck | On the rented machines a stalled tunnel cut an edge's rate, and it turned newcomers away | Two only flatten bursts. It takes five to go below 1.6 times the mean |
| One slot shows what the path delivers | A queue that is still filling flatters it. The next cut then looked futile, and the model went on dropping 45 to 79% | Five slots |
| A late visit at a closed throttle means a slow path | An edge that was short of processor time sent away 1,124 viewers | The port must also be using 90% of its rate |
| Bits are what a path limits | The heartbeats of a lull are three times the thin stream's packets | A datagram counts as 600 bytes at least |

## Loss that ends by itself

Heavy loss for everyone that lasts a second or two ends just as the limit takes hold, and so looks like a bottleneck that the limit has cured.
After 2 s of 40%, an edge sent away 90 of 200 viewers and took 20 s to give their seats back. The release before had done no such harm.

The first steady limit is now lifted again as soon as the loss stops. Only if the path then overflows within 5 s does it refuse or send away anyone.
In the same run nobody moved. **It costs a real bottleneck a second spell of loss:** in one run of `bottleneck.sh` the queue dropped 15,691
packets, 87% were clean, and P6 broke 37 times and P4 once. We accept that, since it is still half the harm of having no limit, and a
mechanism meant for a rare fault must not turn a common one into evictions.

## The onset

Nearly all of the 70 violations in a run were single pictures 1.0 to 1.3 s late, and no gaps. The edge already skipped frames that it had not sent
within 0.7 s, but went on repairing those that it had. Each step below was found in the record of the one before.

| Change | Violations of P6, in each run |
|---|---|
| None | 70, 76 |
| A path that drops counts as being behind, stale frames are not repaired, and keyframes may overdraw the repair budget | 9 |
| The probe of a line's last packet obeys that too | 0, 0, 0 |
| Those runs had taken the mean from what was delivered, so that repairs do not raise the limit. In the model, viewers' own loss then held a shard to 2% of its need. Instead the limit does not rise while the path drops | 3, 0, 0 |
| A skip passes over other layers' stale keyframes | 1, 2, 6 |
| Repairs end at 0.6 s. The guess, a queue's delay, was wrong | 6, 9, 0 |
| The late frame was a requested keyframe, just behind the periodic one. Only the latest keyframe is exempt | 0, 6, 0 |
| Only the *first* of two keyframes within a second is | 0, 1, 0, 0 |
| **A skip keeps the viewer's own keyframe** | 0 in seven runs, then 1 |

The price is more freezes: 70 to 83% of viewers are clean, where 86% were, since a picture that used to run late now stands until its keyframe.
In four of those seven runs up to three viewers also lost that keyframe and stood for 2.6 to 2.98 s. **In the eighth one stood for 3.02 s, which broke P6.** That is not fixed.

## The lost keyframe, traced

On a faster host P6 broke in about a third of all runs, for one to six viewers. Every request for a keyframe's packet was logged, and showed three causes:

- A keyframe within a second of another is given up. That second, a 2 s group and the next keyframe's own delay are over 3 s.
- A viewer that lacks the first of two keyframes drops it when the second begins, and the edge then refuses to repair the second.
- For 0.6 s, until feedback has set a limit, repairs leave unpaced: some 14,000 for one keyframe. They are dropped in turn, and leave their viewers too deep in debt for the next keyframe.

| Tried | Runs that broke P6 |
|---|---|
| Only a keyframe within 0.5 s is given up | 2 of 6 |
| None is | 1 of 4 |
| None is refused repair while the edge is behind | 1 of 4 |
| That, a debt is forgiven at each keyframe, and a packet is repeated every 150 ms at most | 5 of 6, mostly by keyframes 1.0 to 1.1 s late. One run dropped five times the usual packets, and had gaps of 6 s |
| 0.5 s, debts forgiven, and any keyframe is repaired for a viewer that has asked for one | 2 of 8 |

None is clearly better than the rule as it stands, so **none was kept.** Each trades gaps for late pictures, or closes one way to lose a keyframe and leaves the others.
The third cause seemed the one to remove: repairs would have to wait for the path as visits do, and the limit would have to come sooner.

Four alternating pairs, before and after [the work on full links](full-link.md): the longest gaps were 2.23, 3.12, 3.25 and 3.32 s, and then 2.99, 2.74, 2.96 and 2.95 s.
That is no cure, as one of two earlier runs of the latter had 3.39 s. Clean viewers fell from 64–78% to 62–76%.

## The queue's delay

A trace of the edge by tenths of a second showed that the first 0.6 s were the least of it. The limit came in three steps, each waiting for all its feedback:
158 Mbit/s after 0.5 s, 102 after 1.5 s, 158 again on trial, and 102 for good after 2.7 s. Viewers were sent away after 3.4 s. Until then the path dropped a third of all it was
sent, and the trial struck viewers who were already 400 ms late. Loss alone cannot be judged much sooner. It shows only once a later packet has come, and it may be the viewers' own.

But every packet that the queue spared had waited in it, 30 to 80 ms, and those are the first to be reported. So the edge now **brakes** to its former mean
when a slot has overflowed and its survivors were delayed, and **gauges** the queue from two slots 100 ms apart: what entered between them left in that time plus the growth of the wait.
If the queue stands, that rate is the limit, with no trial. If it drains, nothing is set. Loss with no queue takes the old way, unchanged.
Repairs still leave at once, but a shard's may not exceed its share of the path.

Two or three runs shared eight cores, so these are rough. Runs of under 50 s overstate lowered layers, so they give only the viewers of 2,000 who froze for over 1 s.

| Design | Froze, in each run | What it showed |
|---|---|---|
| None | 444, 515 | |
| The old steps, each taken as soon as 40 votes show loss and delay. A train counts only once a later one has arrived, or early reports would hide loss | 277, 126, 227 | Visits under a limit are 400 ms apart, so the second step still took 0.8 s |
| The same with slots pooled, and more savings for repairs | 50, 175, 108, 135 | One run of four more broke P6, by a keyframe 1.01 s late |
| Brake and gauge, and a limit of 85% of what was gauged | 4, 96, 81, 16 | Only 54 to 72% were clean in 30 s. The queue is gauged while it carries lone repairs, its worst load, so layers stayed low |
| All of what was gauged, and a limit that rises sooner | 36, 15, 16, 3, 96, 124 | 62 to 95% clean in 50 s. The brake passed for a cut, and sent viewers away again |
| **It rises by 1% with each slot that meets no queue,** and the brake is no cut | 89, 5, 8, 69, 87, 53 | 95 to 99.6% clean |
| That, with repairs unpaced | 232, 39, 259, 54, 41, 14 | Paced they stay |
| Visits in order once the limit is sure, though the path has lately dropped | 96, 180, 50, 230, 67, 87 | Against 49, 42, 20, 69, 19, 47. Unordered they stay |
| A flood of requests brakes too | 84, 27, 60, 31, 1, 216 | No gain for a second signal |
| That, with a brake at 85% of the mean | 10, 254, 51, 108, 7, 105 | The queue often drained, and nothing was learnt |
| Sending 30% away at the first late look | 36, 127, 47, 62, 254, 53, 9, 73, 6 | No gain |

No rule in `repair.go` could go. Leaving viewers 30 saved repairs instead of 4 changed nothing that we could measure, but the cap is all that bounds repairs until there is a limit.
Repairing frames 100 ms older froze fewer, but lets a late keyframe follow a late frame with no gap between, which is what breaks P6.

| Wrong guess | How it showed | Now |
|---|---|---|
| The median wait shows a shared queue | In the model, five viewers in six with full links of their own braked the sixth | The wait must spare no more than one train in twenty |
| One slot shows that | Between two frames a slot holds only repairs, which go to those who lose | The gauge pools two. Asking that of the brake too made it later: 28 to 338 viewers' gaps passed 1 s |
| The first reports speak for all | They are the nearest viewers'. With 150 of 1,000 near and on links too thin, and no bottleneck, the edge sent three quarters away | Each peer tells of one wait a slot. No limit is set while [others vouch for the path](#alibis). After a false alarm nothing brakes for 20 s |
| A crowd always has witnesses | That audience was still sent away in about one run of four, and by the last release in one of seven. A witness took 55 votes, so a crowd that had just come had none | It takes 8, and five slots are pooled to acquit, since one may hold only repairs. None of 12 runs sent anyone away, and two of `scale/bottleneck`, one for each fix, kept every promise |
| One gauging is enough | In one run of 12 the limit came as late as before, and five pictures stood for up to 2.96 s. That run had no trace. Others showed a queue that had drained and was filling again, and the code had two ways for the old steps to block a second try | The brake stays on while the queue fills, and only a limit that is sure blocks it |

Full runs, each with a new seed and moment of narrowing. The old ones ran beside the two builds before the last.

| | Runs that broke P6 | Longest gap of a viewer that stayed | Clean | Dropped by the queue |
|---|---|---|---|---|
| Before | 6 of 12 | 2.1 to 3.5 s | 65 to 78% | 10,900 to 16,800 |
| After | 0 of 15 | 1.3 to 1.9 s | 90 to 99.6% | 2,200 to 7,700 |

Three pairs each, old and new side by side, showed no cost. The first pairs had the build before the last change to the brake.

| | Before | After |
|---|---|---|
| `heavy-loss`: frozen | 41.5 to 41.7% | 41.5 to 41.8%, the last in a void run |
| `keyframe-storm`, with 400 viewers on two edges | 0.02 to 0.03% | 0.02 to 0.04% |
| `last-mile`: the worst group | 0.08 to 0.10% | 0.08 to 0.10% |
| `overload-bitrate`; and with 2% bursty loss | 0.04 to 0.11%; 0.55 to 0.75% | 0.05 to 0.07%; 0.54 to 0.76% |
| `sparse-bursts`: moves | 0, 3, 0 | 1, 1, 0 |
| 2 s of 40% loss for all, on a thin and a thick stream | Nobody sent away | Nobody |
| The links of 85% narrow at once | Nobody sent away; P6 broke in two runs | Nobody; P6 held |

**What is left.**

- In each run up to 39 viewers who stay, and up to 112 who move, see a picture 1.0 to 1.4 s late as a stall ends, which P6 allows. Those that we looked at were keyframes. It seems that the Go client holds one for 0.7 s behind a hole that the edge has given up.
- Behind a policer nothing is gained. With a queue of 20 kB the longest gaps were 2.7, 2.1 and 2.1 s, and before 1.7, 2.4 and 2.8 s.
- A real queue that overflows for only a second can now send viewers away, where it took three.
- In the spell of 40% on the thin stream, 74 to 228 of 1,000 viewers joined again by themselves, before and after.

The lab's viewers in one process all report at the same instants, here every 400 ms. That is harder than a real audience, and was left so.

## Alibis

The audiences that had tested this all reported at about the same distance. So we gave 15 to 85% of an edge's viewers clean links 20 to 250 ms away, and narrowed
the links of the others, who were near. There was no bottleneck. In three of six such audiences release 0.3.0 stalled nearly every clean viewer, and moved a fifth to a third of them. The brake did worse.

A log of each slot showed two causes. A report that comes over 0.5 s after its train was dropped, so a far viewer had no vote at all. And the gauge set its limit
on the near viewers' reports, although a hundred witnesses were about to say that nothing was wrong.

| Design | Outcome |
|---|---|
| Wait for a quarter of the feedback, and take the limit back if most met no queue (`67fcca6`) | It helps only while most viewers are well. Three audiences still failed |
| Eight acquittals lift a limit, not twenty | In the model a real bottleneck was then acquitted, and went on dropping up to 79% |
| A late report counts in the oldest open slot, and the gauge also hears the reports of the last 100 ms | One of the three passed. Far reports come in clumps, and the slots between them convicted the path |
| Each witness's latest word stands until its next | All three passed. But a viewer that loses everything says nothing, so in the model a collapsed path was vouched for, and took 4 s to find |
| The word lapses when the next report is due | A report can renew it with trains from before the collapse |
| **It lapses 250 ms after the report on the next train is due** | The model passes with 200 or 250 ms. At 150 the brake's own delay silences the far viewers, and at 300 one collapse is left to the slow way |

While one peer in twenty has such an alibi the gauge sets no limit, and far peers' alibis count as witnesses in every slot. `faults/bad-neighbours` is one of those
audiences. In one run each, the release moved 77 of its viewers and broke P4, P5 and P7, and `67fcca6` moved 105.

The brake still holds everyone to the mean rate for up to 0.5 s before it knows, once in 20 s at most. If a keyframe falls into that, good viewers' pictures stand for about 0.35 s.
