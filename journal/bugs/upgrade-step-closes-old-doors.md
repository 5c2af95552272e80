# The changelog's upgrade step closed the doors of the release before

Ids: desk-1 of bee984ae

State: fixed

Found by: a model tester of the operator's tools

**How it showed.** The changelog said to give an origin with `--webhook` a `--state-dir` before the upgrade. In a fleet of 0.7.0 that had none, all doors then refused every token for 3 s for each voter, and for as long as any voter was down.

**Cause.** Those doors have [a bug that only the upgrade removes](state-directory-closes-doors.md).

**Fix.** The step now uses `XDG_CONFIG_HOME`, which 0.7.0 ignores. The changelog says to add the first state directory afterwards.

**What remained.** An operator who added it during that upgrade still closed the old doors. Release 0.8.0 shares a fleet only with 0.7.1, whose doors go on serving when other nodes get their first directories.

**Test.** There is none, since the fault is in the released program.
