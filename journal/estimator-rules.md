# Which of the estimator's rules can go

## The problem

Stated capacity, credits and the ledger were to replace much of the path's estimator. But they protect only edges that have a stated path and no door, and small fleets with no flags must get no worse.
[Earlier trials](room-for-migrations.md) had too few seeds to tell. So we built one simulator in which each rule could be switched off, and ran the same seeds with and without it.

## Results

Each figure is the number of failing seeds, with the viewers that they harmed in brackets.

| Rule | Schedule and seeds | With | Without | Verdict |
|---|---|---|---|---|
| Raising a crowd's layers by halves | `swell-bits`, 200; five other schedules, 250 | 0; 41 | 0; 41 | **Deleted.** It had been fitted to one seed |
| Braking at the first sign of an overflow | `narrows-briefly`, 48 | 34 (71) | 42 (71) | Kept for unstated paths. **Deleted for stated paths without a door,** where it [froze viewers](stated-seeds.md) |
| `MakeWay`, which counts calls against a stated path | `stated-death`, 40 | 0 | 5 (53) | Kept |
| Room for a crowd's requests on a learnt path | `cold-flood`, 60; `flood-bits`, 40 | 25 (155); 7 | 36 (365); 0 | Kept |
| A slower pace while those requests pass | `cold-flood`, 60; `squeeze-bits`, 60 | 25 (155); 5 | 30 (266); 1 | Kept |
| A queue under a crowd's requests sets a limit | `cold-flood`, 20 | 8 (54) | 14 (119) | Kept |
| Heavy loss under a crowd sets a limit (`swamped`) | `cold-flood`, 20 | 8 (54) | 8 (54) | Kept. With the rule above and three others also off, 501 viewers were harmed |
| Less room for 20 s after an overflow (`wariness`) | Eleven schedules, 344; `cold-flood`, 60; `tight-goodbyes`, 50 | 25; 25 (155); 6 | 24; 22 (196); 8 | Kept, and the next to go |

Without `wariness`, six scenarios of `overload/` on real processes passed too. But the search for the known issue `a-limit-lasts-over-10-seconds` had then reached seed 113 without an end, and we did not establish whether that bug had gone.

The two rules for requests are a real trade. They cause the early refusals of `flood-bits` and most failures of `squeeze-bits`, but without them about twice as many viewers of a cold edge get neither video nor a reason.

## Wrong guesses

- **That `MakeWay` could go** ([one-wait.md](one-wait.md)). It had been tried only on combined nodes. An edge without a door needs it most: in a failover, calls and backups' messages took up to a quarter of its packets.

## Goodbyes

Media on a learnt path waits for a crowd's connections to close, unless it is overdue. That was read from the controller's last sample, whose lag is zero if no tick ran at all.
So each wave of retransmitted goodbyes could hold media for another 200 ms. `Yield` now looks at the oldest waiting tick itself, and the node's own check is gone.

| Failing seeds | Before | After |
|---|---|---|
| `collapse-goodbyes` | 2 of 12 | 0 of 12 |
| `tight-goodbyes` | 3 of 12, and 6 of 50 on an earlier build | 7 of 70 |

So the gain on the smaller path is not proven, and it stays a known issue.
