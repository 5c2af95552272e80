# Doors give false reasons when an edge dies among edges whose cores are full

State: partly fixed
Found by: a model, with `tidewater --viewers 7200` on 32 Zen 3 cores

**How it shows.** That is 1.7 times what the cores carry. P4 broke in three runs of three, and no other promise did. 1483a7da broke it in one run of two.

| Build | Clean, % | Refused | Froze | Video gap at the death, p99 | P4's violations |
|---|---|---|---|---|---|
| 1483a7da | 34, 25 | 1,672, 1,976 | 4, 5 | 2.1, 2.2 s | 0; 6,691, after `full` |
| 7dae8029 | 38, 39, 43 | 1,210, 1,121, 1,990 | 279, 101, 4 | 32, 32, 1.9 s | 1,909, 820, 2,249, the first of them after `unavailable` |

**To see it on six cores,** give `tidewater` three edges and 2,100 viewers, and have each tick spin for 110 µs. Two runs of four then broke P4.

**First cause: a dead edge's load seems newer than its death.** 1.4 s after the kill, every door had been rejected by that edge since the kill. Each still had a load of it that showed room for movers, and was dated at least 0.19 s after the kill.
`entry.seemsDead` and `mayOnlyBeSlow` take a load that is newer than the silence for a sign of life, so the doors said `unavailable` until it lapsed. Under a crowd the silence begins within milliseconds of the death, so any error in the date is enough.

The date crept. A round's sample kept its ages however late in the round it was sent. A relay sent back up what had come down from the origin, and each table keeps the latest date.

**Fix.** A sample ages until it is sent, and a relay dates what it reports by its children's word alone. The error is then only the time for which two reports lay unread.
A door also takes an edge that refuses connections for alive only on a load from 0.25 s after that began. A door behind a firewall that rejects its calls says `unavailable` that much later.
We did not measure the two changes apart. With both, the same run kept every promise six times of six, on Zen 3. Three alternating pairs there, with other changes in the new build too, gave:

| Build | P4's violations | Clean, % | Refused | Froze | Longest gap of the dead edge's viewers who had a picture |
|---|---|---|---|---|---|
| 14c28157 | 0; 2, after `full` as the run ended; 566, after `unavailable` | 28, 28, 56 | 1,532, 1,966, 962 | 59, 734, 0 | 2.3, 2.5, 2.4 s |
| a6c226f8 | 0, 0, 0 | 23, 59, 49 | 1,555, 1,093, 1,025 | 325, 58, 0 | 1.8, 2.1, 1.4 s |

**Tests.** `TestTheDateOfADeadEdgesLoadDoesNotCreep` and `TestAStoppedEdgeWhoseLastHintIsDatedLateIsNotTakenForAlive`.

**The gaps of 32 s were not what we thought.** We had written that the survivors had no room for the dead edge's viewers. A trace of the controller shows room for 1,800 to 3,000 of them at an edge that had 1,100 to 1,570.
The figure also counts newcomers who had been granted a seat at that edge, and had yet to get a picture. They were 21 of 1,250 in the pairs' one run that had such a figure. They ask again as newcomers, and are truly told `full` until the run ends.

**Second cause, probably: refusing while layers are still low.** In the same run, both survivors fell to 74 to 79% of their cores for three seconds after the takeover, while they said `full`. The judge believes that from 90%.
They had lowered everybody for the movers, and raise layers only at keyframes. Most of that run's 681 violations were not kept, so this is inferred.

That was a run with spinning ticks, and nothing has been changed for it. In the six runs on Zen 3, the two least busy survivors fell to 83% at the lowest after the death, and were never under 90% for more than two seconds in a row.

There is no expected failure. The schedule `cores-are-outrun` has this shape and does not show it.
