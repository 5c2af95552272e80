# `drain` counted seats that a zone's doors would not give

Ids: upkeep-1

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** With `--zone-only`, a drain in a nearly full zone gave no warning, and viewers were dark for 5 to 7 s.

**Cause.** The room of all ready edges was added up. A node's report did not say that its door is confined.

**Fix.** It does, as `zone_only`. If any door of the drained edge's zone has it, only that zone's room counts.

**Cost.** None. `SpillwaySeatsRunningOut` still speaks of the whole fleet, as its text says; a full zone shows in `SpillwayRefusingViewers`.

**Test.** `TestDrainRisks` in `ops/status`.
