# Evening out goes wrong beside an edge whose calls are cut

State: open

Found by: `faults/door-cut-off`, in two runs of two on a busy machine

**How it showed.** The judge counted 41 and 27 needless moves. Release 1483a7da, which does not even loads out, had 2.
In the first run, one of 1,500 viewers also broke P2 on the wire. Its old session played on at a backup for 11 s, although a newer session had begun at the same keyframe. The judge's flaws were about the wire; the record was not kept.

**Cause.** Both are inferred from the second run's record.

- An edge that nobody can call still reports its load through the cascade, and welcomes viewers. The others send some away, the doors cannot reach that edge, and the viewers land on an edge that is no emptier. Their gaps were about 100 ms.
- An edge was cut just after it had told a viewer to leave. The backup took the old session over while the new one waited for a keyframe, so both began at that keyframe. This is near [a backup that plays past a drain](backup-plays-past-a-drain.md).

**Option, not built.** An edge whose calls fail could count as flawed in `balance.Condition`, so that it welcomes nobody.

**Test.** None but the scenario.
