# Where an edge's time goes

The main job is `tidewater`: five edges of one core, of which one dies in a surge. At N viewers a core, each survivor carries 1.25 N. The target of 1,050 therefore means 1,313 viewers on a core.

## A second of one viewer

One edge had a core of a Xeon guest (family 6, model 207), and 1,000 viewers of the mix over loopback with offload. `perf record -e cpu-clock -F 1999 -g` ran for 18 steady seconds, and each sample was filed by its stack.
The two builds alternated, twice, while other work ran on the guest's other cores. In its first run 1483a7da lowered some viewers. The figures are µs.

| Part | 1483a7da | Now | In the roofline |
|---|---|---|---|
| Kernel, sending: allocating, zeroing, filling and freeing pages | 145, 140 | 140, 121 | 130 |
| Kernel, sending: the receiver's half of loopback | 38, 36 | 36, 29 | 33 |
| Kernel, sending: the call, the route, UDP and IP | 60, 59 | 59, 53 | 56 |
| Sealing | 111, 103 | 109, 106 | 107 |
| Kernel, receiving feedback | 17, 15 | 18, 14 | 16 |
| The feed | 16, 16 | 14, 13 | 14 |
| Opening and reading feedback, repairs and ICE checks | 50, 48 | 47, 35 | |
| Headers and trains | 38, 36 | 35, 33 | |
| Choosing frames | 34, 30 | 34, 30 | |
| The rest of a tick: waiting for state, the timers, and the checks of a session's cover | 42, 43 | 45, 38 | |
| Choosing layers, and sender reports | 7, 6 | 10, 9 | |
| The control loop, and the other walks through the audience | 10, 10 | 20, 16 | |
| Naps, Go's scheduler, the collector and the rest | 23, 22 | 23, 21 | |
| **All** | **589, 564** | **591, 517** | **356** |

That edge had no backups. With two edges that backed each other up, leases and their calls took 17 µs more.

**The roofline** is the rows that no decision of the edge removes, at their measured means: each viewer's 850 kB must be sealed and copied, in at least one send a tick. The edge is at 1.6 times that.
A viewer has 18 ticks and 27 sends a second, and the edge gets 19 datagrams from it, of which it opens 8. A send holds 54 packets, and a viewer of four streams has 58 in a tick, so most of its ticks need two.

**On the clock.** On Zen 3 at 900 a core, a survivor's process had 79 to 86% of its core, of which threads other than the shard had about 6 points. By the table's shares, that core computes in Go for 47% of the time,
sends in the kernel for 33%, receives there for 2%, and waits for 18%. It waits for the next tick to fall due, and never for a disk or another node.

## Why the delay breaks first

A trace of the shard on Zen 3, with 1,133 viewers, as means of ten groups. The game's keyframe comes at 0.

| ms after the keyframe | The shard works, of 25 ms | MB sent in 25 ms | Ticks are late by, ms |
|---|---|---|---|
| 0 to 25 | 22.5 | 29.5 | 8 |
| 50 to 75 | 25 | 32.2 | 20 |
| 100 to 125 | 25 | 34.1 | 35 |
| 150 to 175 | 22.2 | 28.4 | 42 |
| 200 to 225 | 21.4 | 28.2 | 22 |
| 250 to 275 | 17.9 | 20.6 | 12 |
| From 325 on | 19.5 | 24.2 | 7 |

A tick costs 13 µs, and 0.52 µs for each kB. The keyframe adds about 75 MB at once, and a full core sends only 10 MB more in 25 ms than the usual media needs. So the backlog lasts 250 ms, and a frame waits for up to a tick of 66 ms and that lateness.
The typical frame waited 36 ms, and the slowest 1% over 125. The last viewers are last because of their place in that round, and not because of their edge or link.

So the p99 passes 100 ms when a survivor is about 80% busy. The surge's first frame is next, since joins yield to a late shard. Viewers stay clean up to about 90%, where the edge lowers layers.

**A collection** in a group multiplies its late frames. With collections forced in some groups of one run, 1.7% of frames waited over 95 ms without one, 5.0% with one that began 400 ms after the keyframe, and 8.4% with one that began just before it.
A survivor collects about every 27 s. Its garbage has no large source: the frames' cache, gossip, audio redundancy, and the states for backups each make a tenth to a third. We did not raise the heap's 224 MB to make collections rarer.

## What was changed, and what each change gains

The 9% by which a viewer seemed dearer than in 1483a7da was 6 to 10% of a survivor's time in two pairs on Zen 3. The profile shows about 4%: the control loop, choosing layers, and the cover's checks.

| Change | Gain by itself |
|---|---|
| [Shorter ticks before a large keyframe](before-a-keyframe.md) | A typical group's p99 fell from 96 to 77 ms, at the same cost |
| A batch of feedback follows its sessions' pointers together, a link at a time | Reading feedback in Go fell from 0.62 to 0.54 times the cost of sealing, which is 1.2% of an edge |
| A tick prefetches the next session, and its own keys only once its other state is on the way | Waiting for state fell from 0.29 to 0.23 times sealing, or 0.8% |
| The control loop prefetches viewers, and stores only what has changed | Its walks fell from 0.05 to 0.03 times sealing, or 0.3% |
| [A crowded edge is not emptied onto full peers](bugs/crowded-edge-is-emptied.md) | Before it, that ruined 4 of 10 runs at 860 to 900 a core. It did not happen in the seven runs since, at 800 to 900 |

The three shares are from one profile before and one after, with sealing as their measure. The later edge did not pad, so they are rough.

**Wrong guess.** One profile of 1483a7da had the kernel's sends at 55%, and one of the new code at 39%. That was no difference between the builds. One edge was just under half busy, and so did not pad; it cost a quarter more.

## The headline

`spillway-lab run tidewater --viewers N`, alternating with 1483a7da, on one guest of 32 Zen 3 cores for each size. Each entry is the clean share in %, the p99s of the delay and of the surge's first frame in ms, and the survivors' mean share of their cores in %.
Bold runs passed. No promise broke. A star marks a run in which the host kept the guest's cores waiting for over 15 s in all.

| Viewers a core; seeds | 1483a7da | Ours |
|---|---|---|
| 900; 1 and 2, before this work | 99.6, 167, 427; **100, 86, 397** | 89.5, 255, 473; 100, 106, 427 |
| 900; 811 to 813, before the rule rested for joins and before the fix for crowded edges | 99.8, 143, 632, 81; 99.98, 129, 464, 84; 100, 115, 410, 82 | 98.9, 275, 672, with an edge emptied; 99.9, 159, 783, 85; 100, 161, 485, 83 |
| 850; 831 to 833 | 98.1, 199, 576, 88\*; 100, 133, 443, 85; **100, 91, 413, 75** | 97.1, 149, 432, 86; 100, 118, 469, 86; 98.9, 205, 441, 86 |
| 800; 821 to 823 | **100, 82, 411, 68**; **99.98, 74, 424, 65**\*; **100, 82, 438, 70** | **100, 86, 419, 76**; **99.98, 74, 416, 71**; **100, 79, 431, 75** |

**Both builds hold 800, and neither holds 850. The target of 1,050 is missed, and the 9% has not been taken back on Zen 3.** The two are level in the Xeon's profile and within 2% in the second row, but ours took 6 to 12% more in the last row. We did not profile Zen 3.
A trace at 900 ruled out a path that is wrongly taken to be full, a group of viewers that is wrongly paced, a loss of padding, and page faults. The late groups were those in which the process had about 90% of its core or more, or collected its heap.

**Beside the baseline.** `one-stream` with 500 viewers on one core alternated with e0a42b2, each with its own lab. Ours gave 9.3, 7.5 and 6.3 Gbit/s for each core used, and the baseline 6.6, 5.6 and 6.2. All six runs passed.

## What stands in the way

The delay holds up to about 80% of a core. With 1,313 viewers that allows 610 µs each, and a survivor takes 710 to 810 on Zen 3. So a fifth must go.
The roofline's rows are three fifths of an edge, which means that half of everything else would have to go. That rest is spread over seven parts of 2 to 8% each, and this round's three changes to them gained about 2% together.

What could still move it, none of it built:

- **Fewer bytes through the kernel.** Pages, the copy and loopback's receiving are 29% of an edge. [A zero-copy ring](zero-copy-ring.md) avoids them, but not over loopback.
- **Less feedback.** Reading it is a tenth of an edge, and three reports in five are dropped unopened. Numbering only some ticks' packets would keep viewers from sending those, but the edge also judges liveness by them.
- **No collections** on a full core, which needs a third of today's garbage or a larger heap.

Memory was not worked on then; [it has been since](a-viewers-memory.md). SRS was not run again, since we had no build of it on the guests that are quiet enough.

## After the bug round

`spillway-lab run tidewater --viewers N` alternated with 46529776 on quiet machines of 32 Zen 3 cores, whose hosts kept the cores waiting for under 0.5 s a run. Each row had a machine of its own.
An entry is the clean share in %, the p99s of the delay and of the surge's first frame in ms, and the viewers for each edge core used. A dash is a first frame within its limit, whose value was not kept. Bold runs passed, and no promise broke.

| Viewers a core; seeds | 46529776 | Ours |
|---|---|---|
| 800, 900 and 1,000; 901 to 903; ours is 14ed9b3f, before the work on speed | **100, 79, -; 1,330**. 100, 161, -; 1,355. 80.5, 295, -; 1,307 | 100, 77, 595; 1,426. 100, 101, -; 1,419. 99.98, 159, 669; 1,716 |
| 950; 911 to 913; fb69810e | 81.7, 255, 477; 1,333. 100, 127, 479; 1,391. **100, 94, 410; 1,506** | 99.94, 153, 500; 1,296. 100, 187, 519; 1,341. 100, 106, 490; 1,447 |

Three more pairs at 850 met a host that kept the cores waiting for 385 to 845 s a run, and say nothing of capacity. All six failed or were void. 46529776 was 6, 14 and 46% clean, and ours 0.4, 31 and 60%.
Five broke P4, one of each build P6, and one of 46529776 P5.

**The target of 1,050 is missed.** At 950, ours is no better than 46529776, and a viewer took 3 to 4% more time in each pair. The 2% or so that [this round's changes](late-frames-of-the-headline.md) gain within a run do not show between runs.
fb69810e still had the parking of idle connections and the raw TCP calls, which were taken out later. The whole scenario was not run on Zen 5. One steady edge there held 1,650 viewers at 76% of its core, with a p99 of 78 ms, in one run without backups.

### The last runs

5cb9ad77 alternated with 46529776, with `--seed` as below. Each size had a machine of 32 Zen 3 cores (family 25, model 1, without AVX-512). These are all the runs that were made of 5cb9ad77. Times are p99s in ms, and bold figures miss their limit.
The last column is how long the host kept the guest's cores waiting, in that run and the run of memory or of `link` that followed it.

| Viewers a core; seed | Build | Verdict | Clean, % | Delay | First frame in the surge | Gap: video; audio | Viewers for each core used | Clean for each Gbit/s sent | Waited, s |
|---|---|---|---|---|---|---|---|---|---|
| 800; 921 | 46529776 | Failed | 100 | **113** | **585** | 1,017; 932 | 1,168 | 137 | 3.9 |
| | Ours | Passed | 99.98 | 84 | 429 | 1,482; 1,244 | 1,272 | 137 | 0.6 |
| 800; 922 | 46529776 | Passed | 100 | 73 | 405 | 681; 503 | 1,382 | 137 | 2.8 |
| | Ours | Failed | 99.28 | 92 | **578** | 1,828; 1,330 | 1,244 | 136 | 0.7 |
| 800; 923 | 46529776 | Passed | 100 | 70 | 420 | 664; 514 | 1,448 | 137 | 4.6 |
| | Ours | Passed | 100 | 63 | 404 | 1,458; 1,154 | 1,439 | 137 | 0.8 |
| 900; 931 | 46529776 | Failed, on a starved host | **53.56** | **303** | **24,125** | 1,245; 1,135 | 1,267 | 81 | 256 |
| | Ours | Failed | 99.20 | **116** | **529** | 1,736; 1,334 | 1,444 | 136 | 0.4 |
| 900; 932 | 46529776 | Failed | 100 | **141** | 483 | 733; 646 | 1,498 | 136 | 0.4 |
| | Ours | Failed | 99.98 | 92 | **520** | 1,523; 1,313 | 1,398 | 136 | 0.4 |
| 900; 933 | 46529776 | Failed | 100 | **207** | 418 | 690; 549 | 1,327 | 136 | 0.8 |
| | Ours | Failed | 99.93 | **103** | **511** | 1,590; 1,293 | 1,363 | 136 | 0.4 |

The starved run refused 600 viewers and broke P4, and says nothing of capacity. No other run refused anybody or broke a promise. It and 46529776's last run also missed the limit on keyframes' delay, with 355 and 259 ms.

**Each build passed two runs of three at 800, and none at 900.** No difference in a viewer's cost shows. At 900 ours had the lower delay in both sound pairs, but it missed the first frame's limit in all three runs, which 46529776 met in its two.

Ours is worse for the dead edge's viewers. Their gap is about twice as long, and 4.7 to 5.8% of them made a request, against under 1%. In five of our six runs, 1 to 36 viewers were not clean because they froze, and none in 46529776's five sound runs. We did not trace who they were.

`spillway-lab run link` followed each run at 900, with the same seed. All six passed with every viewer clean, which is 132 for each Gbit/s of link and the most that the scenario can show. The host took a second at most from each.

| Build | Clean for each Gbit/s sent | Links in use, % | Delay, p99, ms | Gap in video, p99, ms |
|---|---|---|---|---|
| 46529776 | 147, 146, 146 | 91.4, 91.8, 91.9 | 100, 104, 103 | 572, 627, 597 |
| Ours | 147, 146, 146 | 91.5, 91.9, 91.9 | 98, 102, 103 | 551, 628, 982 |

### What still stands in the way

- **The mean cost.** At 950, a survivor's viewer takes 690 to 770 µs at the peak. So 1,313 viewers would need 91 to 101% of a core, and the delay holds only to about 80%.
- **The takeover.** About three quarters of the late frames lie in the six seconds after it, when the other threads take 11 to 14 points more. Under the long term, 5.5 to 6.2% of the dead edge's viewers still make a request, against under 1% in 46529776.
- **The kernel.** On a guest of family 25, model 17, its sends were 44 to 47% of an edge, and zeroing their pages alone was 17%. Sealing was 12 to 13%.
