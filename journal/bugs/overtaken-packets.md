# A sender whose packets overtook each other was asked for a fifth of them again

Ids: core-7

State: fixed

Found by: a model tester (core)

**How it showed.** With 15 ms of spread and no loss, about 900 packets of 4,400 were asked for.

**Cause.** A hole was asked for after a fixed 5 ms. A packet that was over eight numbers ahead was also thrown away when an earlier one came.

**Fix.** The wait follows the latest original of the last 10 s, by one and a half times, up to a quarter of the track's patience. A packet that is far ahead is kept as much longer.
The script now counts 15 requests at 15 ms of spread, and none at 30 or 60 ms.

**Tries that failed.** The budget for repairs, without this, made it worse: needless requests used it up, and holes that would have filled were given up. 50 frames of 600 came in the test.

**Cost.** On such an uplink a true loss is asked for later, by 175 ms at most.

**Test.** `TestPacketsThatOvertakeEachOtherAreSeldomAskedFor` in `internal/media/assemble`.
