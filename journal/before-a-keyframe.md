# A busy edge serves its viewers more often just before a keyframe

Code: `edge/sender/schedule.go`.

**Problem.** The delay's p99 is the first threshold that `tidewater` breaks, and nearly all late frames lie in the 300 ms after the game's keyframe ([the trace](where-an-edges-time-goes.md#why-the-delay-breaks-first)).
The round that carries the keyframe also carries all that has waited since each viewer's last tick, which is 66 ms of media on a busy edge. Between keyframes a fifth of the core is idle.

## Measuring

Whole runs differ too much to show a change of 10 ms. So each edge took the options in turn, one for every group of 2 s, and kept a histogram for each group of how long frames had waited in the edge.
It counted viewers of four streams on fast links, from 48 s after the edge's start. The guests had 32 Zen 3 cores.

| 1,092 to 1,123 viewers a core, 80% busy; 32 to 35 groups each | p99, ms | Frames over 95 ms |
|---|---|---|
| As it was | 108 | 1.68% |
| Ticks of 40 ms in the last 130 ms, and trains of up to 192 kB | 97 | 1.09% |
| Ticks of 26 ms in the last 110 ms, and a keyframe's rest sent as soon as the link allows | 84 | 0.62% |

The next run took those changes apart. In part of it one edge was [emptied](bugs/crowded-edge-is-emptied.md) and the others were overloaded, so the table gives the quartiles of the groups' own p99s.

| About 1,075 viewers a core; 52 to 57 groups each | Quartiles, ms | The shard's share of the time |
|---|---|---|
| As it was | 77, 96, 133 | 78.4% |
| **Ticks of 0.4 times the usual, for the last 1.7 ticks** | 69, 77, 119 | 78.6% |
| The same for the last 3 ticks | 67, 74, 120 | 78.4% |
| Ticks of 0.2 times the usual | 70, 79, 147 | 79.8% |
| The chosen rule, and a keyframe's rest sent as soon as the link allows | 70, 82, 144 | 78.4% |
| The chosen rule, and trains of up to 192 kB | 69, 78, 118 | 79.3% |

**Chosen:** the shortest span that has the gain. It applies from 60% of the processor, to layers whose keyframes come on a beat and have 32 kB or more.
It gains nothing on an edge that has no idle time: over all groups of the second run, the overloaded ones too, it left 6.7% of frames over 95 ms, against 5.3%.
So it rests while the edge is late or lowers layers. It also rests while joins wait, since they slow down whenever the shard is behind. That last condition was not measured by itself.

No simulation reaches the rule, because their keyframes are too small. A test of one sender in virtual time covers it.

**Whole runs do not show the gain.** With the rule, `tidewater` passes at the same sizes as 1483a7da, which lacks it ([the runs](where-an-edges-time-goes.md#the-headline)).
A run's p99 is set by its worst groups, after the kill and in slow moments of the host, and those have no idle time to use.
At 70% busy the extra ticks may also be part of why a viewer costs more than in 1483a7da: about 4% by their count, although the second table shows none at 78%.

**Wrong guesses.** [An earlier trial](cost-floor.md#the-limit) of this idea was removed as noise, after four whole runs. It needed a comparison within one run.
We also expected the limit of 128 kB a tick to matter, since three ticks in four reach it in a keyframe's round. Lifting it gained nothing.
