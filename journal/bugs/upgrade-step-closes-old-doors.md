# The changelog's upgrade step closed the doors of the release before

Ids: desk-1 of bee984ae

State: partly fixed

Found by: a model tester of the operator's tools

**How it showed.** The changelog said to give an origin with `--webhook` a `--state-dir` before the upgrade. In a fleet of 0.7.0 that had none, all doors then refused every token for 3 s for each voter, and for as long as any voter was down.

**Cause.** Those doors have [a bug that only the upgrade removes](state-directory-closes-doors.md).

**Fix.** The step now uses `XDG_CONFIG_HOME`, which 0.7.0 ignores. The changelog says to add the first state directory afterwards.

**What remains.** An operator who adds it during the upgrade still closes the old doors. A new node could hide its directory from them, but an old door would then not follow the revocations that it confirms.

**Test.** There is none, since the fault is in the released program.
