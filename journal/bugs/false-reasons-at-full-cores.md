# Doors give false reasons when an edge dies among edges whose cores are full

State: open
Found by: a model, with `tidewater --viewers 7200` on 32 Zen 3 cores

**How it shows.** That is 1.7 times what the cores carry. P4 broke in three runs of three, and no other promise did. 1483a7da broke it in one run of two.

| Build | Clean, % | Refused | Froze | Video gap at the death, p99 | P4's violations |
|---|---|---|---|---|---|
| 1483a7da | 34, 25 | 1,672, 1,976 | 4, 5 | 2.1, 2.2 s | 0; 6,691, after `full` |
| 7dae8029 | 38, 39, 43 | 1,210, 1,121, 1,990 | 279, 101, 4 | 32, 32, 1.9 s | 1,909, 820, 2,249, the first of them after `unavailable` |

In two of the new build's runs, the survivors had seated more newcomers before the death, and had no room left for some of the dead edge's viewers even on their lowest layers. That keeps P5. `--reserve-edges` is meant for it.

**To see it on six cores,** give `tidewater` three edges and 2,100 viewers, and have each tick spin for 110 µs. Two runs of four then broke P4.

**First cause: a dead edge's load seems newer than its death.** 1.4 s after the kill, every door had been rejected by that edge since the kill. Each still had a load of it that showed room for movers, and was dated at least 0.19 s after the kill.
`entry.seemsDead` and `mayOnlyBeSlow` take a load that is newer than the silence for a sign of life, so the doors said `unavailable` until it lapsed. Under a crowd the silence begins within milliseconds of the death, so any error in the date is enough.

We think that the date creeps, but did not trace it. A round's sample keeps its ages however late in the round it is sent. A relay sends back up what has come down from the origin, and each table keeps the latest date.
Not tried: to date what a relay reports by its child's last word, and to give the two comparisons a margin.

**Second cause, probably: refusing while layers are still low.** In the same run, both survivors fell to 74 to 79% of their cores for three seconds after the takeover, while they said `full`. The judge believes that from 90%.
They had lowered everybody for the movers, and raise layers only at keyframes. Most of that run's 681 violations were not kept, so this is inferred.

There is no expected failure. The schedule `cores-are-outrun` has this shape and does not show it.
