# The figures of 0.7.0, run by run

[Performance](../docs/reference/performance.md) has the summary and the commands. The code is that of bc1e8d34, but for the origin's runs, which were made shortly before, on c781873c.

## The headline

Zen 3, each run alone on its guest. Times are p99s in ms, in the order of the runs. The sizes 750 and 850 alternated with 0f49a61. Each of 750, 800 and 850 had another guest, and 1,050 shared that of 850.

| Viewers a core | Build | Seeds | Passed | Clean, % | Delay | First frame | Gap |
|---|---|---|---|---|---|---|---|
| 750 | 0f49a61 | 5480, 14470, 7954 | 0 | 100, 100, 100 | 133, 114, 106 | 528, 445, 426 | 2,108, 2,170, 1,804 |
| 750 | This | 27601, 11633, 11979 | 3 | 99.97, 100, 99.97 | 83, 86, 81 | 408, 412, 466 | 767, 661, 762 |
| 800 | This | 30254, 18018, 30707 | 2 | 100, 99.8, 99.98 | 76, 111, 71 | 499, 405, 433 | 703, 645, 1,219 |
| 850 | 0f49a61 | 5391, 30504, 12593 | 0 | 99.93, 100, 100 | 133, 108, 116 | 482, 554, 419 | 2,350, 2,018, 1,753 |
| 850 | This | 16718, 15318, 5719 | 2 | 100, 100, 100 | 76, 88, 117 | 400, 417, 413 | 658, 676, 1,210 |
| 850, a third stock | This | 3616, 32028, 19411 | 3 | 99.98, 99.95, 99.95 | 80, 81, 73 | 435, 414, 439 | 1,225, 656, 765 |
| 1,050 | This | 19059, 14782, 12540 | 0 | 89.4, 88.4, 100 | 243, 237, 135 | 515, 520, 503 | 678, 731, 671 |

The only broken promise was P4, by 0f49a61 with seed 5391. The host kept the cores waiting for 45 s in the first run at 750, and for 2 to 13 s in the others of that size. At 850 and 1,050 it was under 1 s.

Shortly before the last fixes, 900 a core passed two runs of three, with delays of 88, 94 and 119 against 0f49a61's 109, 133 and 109. On a slower guest it had 193, with 98.4% clean.
Without offload, one run each of 300 and 350 a core, side by side on that slow guest, had 100 and 93% clean and delays of 102 and 195.

On Zen 5 we had only 16 cores of a guest with other load. At 1,000 a core, 67, 89 and 28% were clean, against 0f49a61's 72, 67 and 81%. That build broke P4 in all three runs, and P5 in two.
This one broke P4 in its last, where the gap's p99 was 23 s and newcomers heard `unavailable` although the judge saw room. That was not traced.

## The other figures, beside 0f49a61

| | This release | 0f49a61 |
|---|---|---|
| µs a viewer, loopback with offload | 658, 703, 615 | 760, 678, 660 |
| Over the floor | 1.33, 1.57, 1.17 | 1.33, 1.33, 1.46 |
| Loopback without offload | 1,527, 1,447, 1,720 | 1,800, 1,607, 1,640 |
| The card with offload | 578, 602, 585 | 682, 618, 605 |
| The card without | 1,480, 1,240, 1,380 | 1,353, 1,307, 1,293 |
| Delay with 20 viewers: median; p99 | 3; 5-6 | 35-36; 45 |
| With 750 | 28; 54 | 56-57; 91 |
| Wire bytes with 300 viewers | 1.067 | 1.146 |
| Joins over HTTP | 646, 644, 792 | 574, 787, 722 |
| Over HTTPS | 403, 477, 393 | 397, 455, 432 |
| kB a viewer, two edges of 4,500 | 83, 83, 83 | 67, 68, 67 |
| The most that a relay's core fed, in Gbit/s | 10.9, 10.5, 10.9 | 4.8 each time, at 92 to 95% busy; more was not asked |

## Why targets are missed

**The headline and the floor.** A last profile on Zen 5 was as flat as [the one before](edge-cost.md#the-profile): 47% in `sendmmsg`, 16% in the cipher, and no other function of ours over 1.3%.
At 1,050 a survivor carries 1,313 viewers, and was 80 to 95% busy. The delay holds only up to about 75%. [The options that were built](edge-cost.md#each-change-by-itself) do not add up to that difference,
and [rarer collections](rare-collections.md) removed only the largest cause of late frames. What remains is the keyframe's round, and seconds in which the host slows a core. Two runs with profile-guided optimisation and other trial changes were the best and one of the worst of six, so it was not kept.

**The gap.** Sessions migrate 0.25 to 0.55 s after the kill, and video follows about 0.2 s later. In the one run of about 1.2 s that we traced, only the game's keyframe was late.
We take it that a request shortly before the kill had closed its window, which P3 does not let us shorten.

**Joins** are mostly libraries and the kernel ([profile and options](join-cost.md#fourth-look-1100-and-600)).

**Backups** cost 3.4% [with leases from one backup](backup-cost.md), and 4.0% with both. They also account for the 16 kB by which a viewer's memory grew.
In a heap profile with 1,100 viewers, a viewer's largest parts were its tracks' histories (10 kB), its keys (8) and its link's estimator (4). No attempt was made to shrink them.

**Four relay cores** were 80% busy at 32 Gbit/s, with 500 edges on the same guest. That was not profiled again. A second machine would be needed to tell the relay's limit from theirs.

## Beside SRS

Our first build of SRS had no assembly in its ciphers, and forwarded 0.3 Gbit/s a core. Those runs were discarded as unfair to it.
They ran on a heavily loaded machine, and in three of Spillway's six an edge with exactly as many seats as viewers refused 1, 8 and 133 of them. The 133 heard `busy`, which the judge counted against P4. That was not traced.
The same run reported two reused SRTP indexes. Both came from SRS's port: it was still sending to ports that the next run's viewers had taken.
