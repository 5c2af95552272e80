# Evening out went wrong beside an edge whose calls were cut

State: fixed

Found by: `faults/door-cut-off`, in every run

**How it showed.** The judge counted 27 to 41 needless moves. Release 1483a7da, which does not even loads out, had 2. In one run, one of 1,500 viewers also broke P2 on the wire.

There were three causes. Each has a schedule that was seen to fail without its fix.

| Cause | Fix | Schedule, and its failed seeds before and after |
|---|---|---|
| An edge told a viewer where its session would end, and dismissed the backups in the same tick. If the cut came between, a backup [played past that point](backup-plays-past-a-drain.md), and the next session sent the same frames | A viewer whose sessions overlap is told only once every backup has confirmed its dismissal. One abroad is exempt while the viewer's flag keeps it away. A move begins a round trip and a tick or two later | `calls-are-cut-in-a-move`: 3 of 10; 0 of 200 |
| An edge that nobody could call still reported its load through the cascade, and welcomed viewers. Those who were sent away landed on edges that were no emptier, or asked that edge's own door and got no backups | An edge whose calls to most living edges fail says so in its load. It welcomes nobody, and its zone moves nobody without need until 20 s afterwards | `no-moves-beside-cut-calls`: 10 of 10; 0 of 200 |
| Backups with 60 viewers each were left 80 more, on paths that were not stated. Our clients' sessions waited only 0.2 s for the path to prove itself, and 12 to 29 of them were turned away. They asked again a second later | They wait as long as for a turn, unless the path has a known limit | `thin-sessions-outgrow-a-path`: 8 of 8; see below |

The scenario then passed 7 runs of 7 with the second option below, and 3 of 3 with the last (seeds 21 to 27, and 31 to 33).

**Wrong guesses.** We first blamed evening out for all the moves. A third to three quarters were of the last kind.
That fix took four tries. To judge it on paths that do have a limit, we killed one of two edges with 400 thin viewers, on unstated paths of 7,000 to 12,000 packets a second.

| Our clients' sessions | `thin-sessions-outgrow-a-path` | `collapse-kill-one`, on a stated path | The unstated limit |
|---|---|---|---|
| Wait 0.2 s, as before | All fail | 1 of 12 fail | 8 of 48 fail |
| Wait 1.4 s on any path | None of 10 | 9 of 12 | |
| Wait 0.45 s on any path | 5 or more of 12 | 3 or more of 12 | |
| Are admitted without proof, at the pace of offers, as stock clients' are | None of 48 | | 22 of 48 |
| **Wait 1.4 s unless a limit is known** | 2 of 200 | As before | 9 of 48 |

Those figures are for 80 to 100 sessions beside 60. The two failures had over 90, and the path did not prove itself in time. The schedule was then cut to 70 to 85, and [has its first size again](loosened-checks.md#the-review-of-the-changes-since-1e3d747d).
Such refusals on an unproven path are [still open](loss-burst-stops-migrations.md).

**Without migration** an edge calls no other, and so cannot tell that it is cut off. It then still welcomes viewers. None can get a frame twice, since there are no backups.

**Later.** `thin-sessions-outgrow-a-path` still failed 2 of 200 seeds, where the path had not proved itself for the last few sessions within 1.4 s. Their offers would have been admitted all the same.
So from 1 s on they are taken at the pace of offers, if the path has no known limit. It then failed none of 200.
