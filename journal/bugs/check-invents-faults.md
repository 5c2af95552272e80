# `check` gave a run faults that it never had

Ids: upkeep-9

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** A record of a run without faults passed against a scenario with a kill, and the report listed the kill. A record of 12 s passed as one of 60 s.

**Cause.** Any record without faults was taken for one of separate parts, which record none, and was given the scenario's.

**Fix.** A whole run's record is known by its nodes, which no separate part recorded. It gets no verdict if it lacks the scenario's faults or ends early.

**Cost.** None.

**Test.** `TestAWholeRunsRecordIsNotGivenFaultsOrTimeThatItLacks` in `lab/scenario`.
