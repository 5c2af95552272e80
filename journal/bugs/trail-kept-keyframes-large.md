# Keyframes stayed large after a takeover with a trail

State: fixed

Found by: a model tester of new fixes, on real processes (takes-5)

**How it showed.** With nine messages of 1,000 bytes a second, keyframes had 70 kB. After a standby with `trail=15s` had taken over, they had 216 kB for as long as it was on air.

**Cause.** Every message stayed owed for the trail as well, although viewers skip that only once, at the takeover.

**Fix.** The trail counts from the takeover, and no longer from each message.

**Cost.** None. In the same run, keyframes now grow to 341 kB for the trail and 5 s after the takeover, and then have 70 kB again.

**Test.** `TestATrailLengthensKeyframesOnlyForItsTakeover`.
