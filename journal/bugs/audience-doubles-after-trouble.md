# An edge doubled its audience a second after the last step had filled its path

State: fixed

**How it showed.** Seed 1 of `tight-kickoff` left 4 of 558 viewers without video or a reason for over 3 s.

**Cause.** On a path with no known limit, an edge may double the viewers that it has had for a second. It grows by only a quarter or so if a crowd is asking and most viewers have met a queue, loss or late feedback in the last second.
Both spans are the same. So the trouble that one step of growth had caused was forgotten just when that step's viewers began to count.

| Time | Viewers | Room | Most viewers troubled in the last second |
|---|---|---|---|
| 8.1 s | 100 | 100 | No |
| 8.4 s | 100 | 50 | Yes |
| 9.1 s | 100 | 133 | Yes |
| 9.3 s | 133 | 200 | No, for this one sample |
| 9.4 s | 200 | 132 | Yes |

The path then dropped over 1,100 packets. The seats had gone to the offers that had waited longest, 1.5 s, and their handshakes took another second.

**Fix.** While a crowd is asking, trouble counts for three groups, as a burst's queue already did.

| Rule | Failing seeds of `tight-kickoff` |
|---|---|
| Before | 4 of 100, of which three had this cause |
| **Trouble counts for three groups** | 1 of those 100, and 4 of 220 |
| Also at most as many handshakes at once as take half of the proven rate | 4 of 220, with fewer viewers in each. It was not kept, since it would slow every kickoff for a gain that the sample does not prove |

The seed of the rest that we read had doubled past its path with no warning at all. That is the known issue of a flood at a small, unstated path, which `cold-flood` and `flood-packets` show.

**Test.** `TestAnAudienceDoesNotDoubleAgainAfterACrowdHasTroubledIt` in `overload`.
