# Simulations that fail by chance

**Problem.** A seed gives the same run only of the same code. Most changes give it another, so each commit is a partly fresh draw of CI's 5,100 seeds.
Two things then failed CI by chance: schedules that fail a few seeds in a hundred, and expected failures that search for a rare seed.

## Schedules that passed by luck

We ran two fresh draws of 1483a7da, and more seeds of whatever failed. "Expected" is the rate times the seeds that CI runs. The draws had about five failures each.

| Schedule | Before | Expected | After | Cause |
|---|---|---|---|---|
| `twin-leaves`, and its selective form | 14 of 240 | 1.5 | 0 of 400 | [A distant sender was asked again a second late](bugs/migrant-misses-a-keyframe.md) |
| `migrate-fleet-pauses` | 13 of 340 | 0.8 | 0 of 300 | [Frames were dated from before a pause](bugs/rare-seeds-of-migration.md) |
| `medley` | 2 of 797 | 0.4 | Not fixed | [Floods at an edge that knows nothing of its path](bugs/rush-during-a-fault.md), and `full` for the seats of vanished viewers that had migrated |
| `tournament-surge` | 2 of 28 | 0.3 | 0 of 40 | Doors heard of a surge a second late. Edges now count their audiences five times a second, in place of twice |
| `narrows-deep` | 6 of 226 | 0.2 | Not fixed | See below |
| `zones-upgrade` | Seed 4 at e7610a09 | Under 0.2 | 0 of 12 | [A door gave up on a far origin](bugs/far-origin-granted-too-late.md) |
| `even-out` | 2 of 570 at e7610a09 | 0.25 | Not fixed | One [stalled in a hand-over](bugs/hand-over-stalls.md). In seed 7, the calls to a restarted backup and a keyframe made a full edge late for 1.3 s. Its newest viewer was held back as surplus, on the lowest layer, and gave up a group. The seed passes since the next change, by chance |
| `token-bucket` | 2 of 56 at 583defeb | 0.2 | 0 of 36, those two among them | See below |
| `narrow-backup` | 3 of 34 at 583defeb | 0.35 | 0 of 34 | Movers' requests and a keyframe overflowed the packets of a path that states only its bits. In a rush, bursts there now keep to the packets that were seen to arrive, less the requests, and to no less than 1.25 times the mean |
| `collapse-goodbyes` | 1 of 3 | Not known | Not fixed | The crowd's requests overflowed the path before it left |
| `mobile-links` | 1 of 140 | 0.1 | Not fixed | A late start, which was not traced |
| `surge-stated-bits` | 1 of 140 | Up to 0.5 | Not fixed | `full` at an edge that used 50% of its path, and was raising layers |

The journal's causes for the first two were wrong or partial, and both were found in minutes by printing the times at the place of the decision.

**A try for `narrows-deep`.** After a cut, the pace is halved for twice the forecast queue. In one seed that lasted 1.9 s beyond the real queue, and the halved packet rate was almost all taken by viewers' reports.
We ended the drain once reports showed a short queue, and halved only the packets that the edge sends. In 40 seeds of a harder form of the schedule, 7 failed before and 6 after.
The mean of the longest freezes fell from 2.46 to 2.24 s, but the worst rose from 4.0 to 4.6 s, where the cut had left the limit twice too high. That was not kept.
Most of those failures come later, when the lowest layers take 85% of the path and all viewers skip a group.
In 120 seeds of that form, 14 failed as it is, 22 with the packets alone, and 19 when no layer was raised for 6 s after a cut. Neither was kept.

**Three tries for `token-bucket`.** In seed 6, bursts raised the limit's bits by 40% three times, and its packets hardly at all. The shaper wants both to show a bucket, so its hold began 18 s late.
Comparing each cut with the capacity before the first of its series changed nothing. A hold after two such relapses in the bits alone left the same two seeds failing. Neither was kept.
A hold at the first relapse was kept. Its cost is that a path which is short of packets, and overflows twice at one rate, may also be held for 40 s. The samples for this and `narrow-backup` are small.

**What is left.** Full draws of CI's seeds at cefafe35 (nine tenths of them), e7610a09 and 583defeb had one, two and two failures, each in another schedule. Three of those causes were then fixed, but a fresh draw probably still fails more often than not.
Four of the five were at a full path. One more allocation of a map in a door is enough to redraw every seed, since maps take their seeds from the run's one random sequence.

## Searches for known issues

| Known issue | Searched up to | Showed in | Now | Shows in |
|---|---|---|---|---|
| `a-rush-during-a-fault-is-misled` | 5,000 seeds | 3 of 628 | A crowd comes just after a death | 4 of 24 |
| `a-hand-over-stalls` | 3,000 | About 1 of 300 | Links of 200 ms lose 4% | 13 of 24 |
| `a-swamped-door-freezes-a-viewer` | 1,500 | Under 1 of 1,000 | The edge has one viewer | 4 of 24 |
| `a-short-queue-sheds-viewers-who-fit` | 1,000 | 0 of 40 | A fifth to spare, and a queue of 50 ms | 16 of 24 |
| `a-limit-lasts-over-10-seconds` | 300 | 0 of 36 | The path narrows to just above a growing load | 24 of 24 |
| `a-narrowed-path-is-slow-to-learn` | 300 | 0 of 36 | A twelfth of the path, and a queue of 15 ms | 13 of 24 |
| `an-edge-fails-between-panels` | 300 | 4 of 44 | The death comes 10 ms after a renewal | 23 of 24 |
| `goodbyes-overflow-the-path` | 200 | 0 of 30 | 2,000 connections close behind a deep queue | 24 of 24 |
| `a-narrowing-costs-two-keyframes` | 100 | 2 of 40 | A thick top layer, and a queue of 15 ms | 24 of 24 |
| `a-short-pause-costs-a-group`, `a-migrant-misses-a-keyframe` | 1,500; 300 | | Fixed | |

The first and third remain searches, of about six seeds. Larger crowds, slower handshakes and lossy links did not make them likelier.
The first now looks only for `measuring` in a failover, since `an-edge-heals-under-a-flood` has the late starts. Nothing provokes its rare false `full`.
The third also showed late starts in 2 of 24 seeds, which its milder form does not have. Behind a queue of 60 ms, even 2,000 goodbyes froze nobody.

The milder schedules still run their first seeds, and may fail only as before. `tight-goodbyes` and `owner-fails-between-panels` are replaced by their directed forms.
Issues that show in a third of their seeds are now looked for in 30 or 40, and not in 10, which missed each of them once in a hundred runs.

**Review.** A model reviewer who did not write the change read the directed schedules. Each expects the same failure as its search, the helpers that were split off keep their checks, and the milder schedules may fail only in the ways that they could before.
Two things are looser. `an-edge-fails-between-panels` excuses the long gaps of viewers who have no video, and nothing now shows a false `full` in a rush. The schedules that must pass still forbid both.

## Three more at a full path

| Schedule | Before | After | Cause |
|---|---|---|---|
| `narrow-backup` | 3 of 50 | 0 of 100 | [The pace of a rush](bugs/a-returning-backup-costs-a-full-edge-frames.md) |
| `collapse-goodbyes` | 8 of 40, and later 10 of 40 | 4 of 60 | The edge probed at 1.5 times its limit while the goodbyes came. And the viewers whose ticks met their losses passed for a group, which began at a third of its load |
| `mobile-links` | 3 of 160 | Not fixed | A viewer's first session does not connect, so it asks again after 1.4 s, and has video after 3.2 s. The likely cause is a burst of loss across the handshake's repeats, whose waits double |

What is left of `collapse-goodbyes` is a repair that is lost too, when TCP repeats the goodbyes that the path has dropped. A slower or a faster pace, more grace for repairs and putting off cuts all left 2 to 5 seeds of 50.

`surge-processor` failed one seed of 300. A starved shard stamps its packets early, and nine viewers' false waits made a group that began at a third of its load. For a second after that, a new group now waits for its first measurement.
The wrong guesses were the viewer's own pacer, and a late shard's missed turns.

## The rates of 0.8.0, and what was done about them

The machine was shared, which changes nothing in virtual time. Each figure is of the seeds from 1 on.

| Schedule | 0.8.0 | After | Cause |
|---|---|---|---|
| `narrows-under-a-few` | 31 of 200 | 0 of 200 | [Repairs starved the ticks](bugs/first-limit-silences-a-few.md) |
| `narrows-deep` | 4 of 200 | 1 of 200 | [A deep queue drained too slowly](bugs/deep-queue-keeps-collapsing.md) |
| `thin-sessions-outgrow-a-path` | 2 of 200 | 0 of 200 | [The last sessions waited in vain for a proof](bugs/evening-out-beside-a-cut-edge.md) |
| `mobile-links` | 3 of 200 | 3 of 600, of which only the first 7.5 s were run | [The edge's checks came just too late](bugs/burst-in-a-browsers-handshake.md) |
| `collapse-goodbyes` | 4 of 60 | 2 of 100 | See below |
| `medley` | Not run | 4 of 2,700 runs, in three seeds. Not fixed | See below |

In the traced seed of `collapse-goodbyes`, a repair was lost twice, and the third was refused by the rule against a picture that drifts behind. That rule is for a thin link, so it now rests while a crowd's goodbyes overrun the path, and repairs then get the most grace.
More grace alone had changed neither of two failing seeds. Some seeds fail long before the goodbyes, as the crowd arrives.

In `medley`, a late newcomer twice heard `queued` from one edge, while the others were full by their own count and used only half of a stated link of 4 Mbit/s. A seed of 0.8.0 heard `full` in the same state.
The third was a viewer who was seated at an edge that was cut from its viewers, behind swamped doors.

`reserved-deaths` went from 0 of 80 to 2 of 80 once a busy edge's term had grown. Its migrants then miss a keyframe, and each was booked at a handshake's 50 packets a second until the next one, so that the others were refused for 2 s.
A thin stream's migrant is now booked at its own rate from 0.4 s on, since its heartbeats take no more. That left 0 of 80, and 0 of 24 each for `stated-death` and `narrow-backup`.
