# One stretch was listed as two holes

State: fixed
Found by: a model tester's soak, on real processes

**How it showed.** Two packagers on one prefix lacked the same 3.34 s for different reasons. `export` listed it twice, and `recording.ready` counted two holes.

**Cause.** Holes were joined only if they had one cause.

**Fix.** Holes with the same limits are listed once. **Cost:** the second cause is only in the journals.

**Test.** `TestAStretchThatTwoPackagersLackIsOneHole`.
