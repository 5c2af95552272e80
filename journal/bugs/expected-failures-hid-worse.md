# An expected failure hid crashes and damaged frames

Ids: row 9 of the review of the checks of f187c207

State: partly fixed

Found by: a model reviewer, on the checks

**How it showed.** `TestKnownIssues` dropped all output but its own pattern. A panic, or a breach of P1 to P3, went unseen in a schedule that runs only there. So it did in the tests that tolerate a few bad seeds, and in any expected failure that crashed after its message.

**Fix.** `run` in `sim` fails every caller on a crash or a breach of P1 to P3, and the worker prints those first. `testkit.ExpectFailure` excuses no such failure, no panic and no data race.

**What is left.** A schedule that runs only as a known issue can still break P4 to P6 in a second way unseen.

**Test.** `TestOnlyTheStatedFailureIsExpected` in `internal/base/testkit`.
