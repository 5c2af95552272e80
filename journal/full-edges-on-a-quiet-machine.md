# Full edges and shared loss, on a quiet machine

**The questions,** written before the runs.

1. How many viewers stay clean through a loss burst that all share, and what taints the rest?
2. `link` and `link-unstated` each failed once on a loaded machine, the second with P1. Do they, `edge-migrate` and `edge-short-pause` pass on a quiet one? Does an edge ever send a broken chain?
3. Which crowds still wreck an edge behind a policer, a short queue or a deep one, and why?

**Why the usual machine cannot answer them.** These tests run in real time, and need four to eight idle cores each. Its eight were shared, with a load of over 200. One guest of 32 cores runs them in batches.

The guests were AMD EPYC, and the build was 69bb8d33 with one line of log for each sample of the controller. The two sittings took 4.8 core-hours.

## A loss burst that all share

Three seeds ran, each on eight cores, while the host stole 0.1%. They left 97.4, 97.8 and 97.4% of 1,600 viewers clean, and broke no promise. 1483a7da had 97.6 to 97.9% on another machine.

| Taint | Viewers in the three runs | What the records show |
|---|---|---|
| Froze | 105 | Of the 111 with a gap of over 1 s, 95 had one that began in the burst, while their own link kept a repair from them for 0.7 s or more. The Go client then gives the hole up, and waits for a keyframe. Requests are 2.25 s apart |
| Low bitrate | 12 | They spent about 5 s a layer lower. No edge limited its path. In the run with seven of them no group lowered anybody either, which leaves each viewer's own estimate |

Groups of about 200 viewers still form after the burst, on five edges of nine. They lowered 9 viewers on one edge, 6 on another, and nobody elsewhere.
The lab counts a run of losses in packets, in each direction, and an uplink has few. That is probably why a repair can be kept away for so long, but the record does not say which direction lost it.

The run of 400,000 had 0.78% frozen within a session and 0.65% with a low bitrate, and these have 2.2% and 0.25%. Its viewers were not traced, so the same causes are only likely.

## `link`, `link-unstated` and the edge's faults

Each ran on four cores, and the host stole 5 to 8% of the guest. `edge-short-pause` had eight, and lost 0.1%.

| Run | Verdict | Sends that the shaped links dropped | P1 |
|---|---|---|---|
| `link` and `link-unstated`, two seeds each | Passed, with all viewers clean | 0 | Kept |
| `edge-short-pause` | Passed | | Kept |
| `edge-migrate` | [Its known miss](bugs/paused-edge-costs-more-audio.md): 1,082 ms of video and 806 ms of audio | | Kept |
| `link` beside 12 busy loops on its cores | Failed P5 and P6 | 0 | Kept |
| `link-unstated` beside 20 | Failed P4 to P6 | 0 | Kept |
| `link-unstated` beside 8 | Failed P1, P4 and P7 | 109 | 904 flaws at six witnesses |

**The last row repeats the failure, and its flaws are the shaped link's losses.** The kernel dropped sends on the links of two edges, and all six witnesses were on those two.
Each one's first flaw is a hole in the sequence numbers, and the holes came at three moments. The 887 broken chains are the frames after 16 holes: the judge of a wire ignores repairs, so one hole spoils the rest of its group.
No decoder saw a flaw. So these runs show no edge that sent a broken chain. The drops are counted only by link, and were not matched packet by packet.

The judge is unchanged. An edge that overflows its own link does break P7, and a flaw stays the edge's until the packet is shown to have left it.

## Crowds behind a shaper

Each run had two cores, and the host stole 4 to 6%. `peering.sh` passed with both queues. `scene-cut.sh` passed, and also with a burst of 2.5 times on 23 Mbit/s, which froze everybody for up to 2 s and ended no session.

| Queue | `shaper.sh` passed, with 32 s in place of 52 after the first 20 | Failed |
|---|---|---|
| A policer | 20, 29 and 43 Mbit/s, and 71 twice | 71 with 1.9 times its room in 8 s, 100 with twice in 8 s, and 55 with 1.7 times in 5 s. They sent 21 to 36 viewers away |
| 12 ms | 29 and 71 | |
| 700 ms | 29 | 71, which sent 21 away |

**Cause.** A bucket hides an overflow for about half a second, and the drops take 0.3 s more to show a rate. The crowd is seated all that time, so its lowest layers came to 1.04 to 1.23 times the link.
Higher layers are what finds the link before the seats do. But they rise only at a keyframe, by half, and a fast crowd grows by more than that in a group.

These are the sums over 16 seeds of `a-rush-is-seated-beyond-a-policer`, unless a row says otherwise.

| Try | Sent away | Froze for over 1 s |
|---|---|---|
| None | 190 | 432 |
| Layers leave room for the crowd that is still coming. In 12 seeds, against 189 and 406 | 701 | 610 |
| Seats keep to what the path has sustained. In the same 12 | 116 | 655 |
| The same, with pauses of 200 ms to prove more | 76 | 763 |
| Newcomers on higher layers are held back first | 186 | 375 |
| That, and padding that is never sent does not count towards shedding | 151 | 357 |
| Layers may take what the crowd will need in a group | 12 | 264 |
| That, with higher layers held back first | 12 | 255 |

The last, [which is kept as a patch](layers-lead-seats.patch), then ran on real processes, beside the unchanged build. Each build had 18 runs behind policers of 29 to 100 Mbit/s, and 3 behind a short queue. The runs were cut to 24 s.

| Build | Behind a policer: sent away; froze; runs that passed | Behind a short queue: froze |
|---|---|---|
| Unchanged | 195; 711; 6 | 12 |
| The patch | 97; 315; 2 | 53 |
| The same, also after a queue has been met | 63; 315; 1 | 92 |
| The patch, with no seats beyond the bursts while a queue stands, and without the unsent padding | 264; 766; 0 | 7 |

**It was not taken.** It makes the worst runs rarer, but crowds that froze nobody then freeze dozens, since the layers overflow the link by more. The spread between runs is also about as large as the gain.

**Wrong guess.** We took the higher layers for the cause of the overflow, and held them back. That sent nearly four times as many away.
What is missing is a probe whose loss costs no picture, such as padding that leads the seats. It was not tried.

## The excuse for `measuring` in a failover

`edge-fails`, `medley` and `selective-medley` each passed their first 170 seeds without it. It stays, since the bug is not fixed, and shows in about one seed of 800.
