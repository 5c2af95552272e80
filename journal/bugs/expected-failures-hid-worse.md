# An expected failure hid crashes and damaged frames

Ids: row 9 of the review of the checks of f187c207

State: fixed

Found by: a model reviewer, on the checks

**How it showed.** `TestKnownIssues` dropped all output but its own pattern. A panic, or a breach of P1 to P3, went unseen in a schedule that runs only there. So it did in the tests that tolerate a few bad seeds, and in any expected failure that crashed after its message.

**Fix.** `run` in `sim` fails every caller on a crash or a breach of P1 to P3, and the worker prints those first. `testkit.ExpectFailure` excuses no such failure, no panic and no data race.

A schedule that runs only as a known issue could still break P4 to P6 in a second way, and 15 of them did. Each such effect is now listed in `sideEffects`, and any other fails the first three seeds of that schedule.
The worst were in `cold-movers`, where over half of the viewers are refused in a failover although there is room.

**Cost.** Three more runs of each of those schedules, which take about two minutes of one core. A second failure that is rare can still go unseen, as it can in any schedule with few seeds.

**Test.** `TestOnlyTheStatedFailureIsExpected` in `internal/base/testkit`, and `TestKnownIssuesHideNoOtherFailure` in `internal/sim`.

**Review.** A model reviewer who did not write the change tried the two entries that were added to `sideEffects` after they had failed. The long gap of `an-overstated-path-freezes-its-viewers` is no longer excused, as 30 seeds pass without it.
The late start of `collapse-movers` still is, so that check is looser than it first was. Eight seeds pass without it, which is too few to show that it has gone.
