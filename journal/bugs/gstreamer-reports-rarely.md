# A GStreamer sender's sound was now and then aligned by a guess

Ids: none

State: fixed

Found by: feed-replays-its-wait.md, when the tests of its fix were run

**How it showed.** `TestAHardwareFeedBecomesThreeLayers`, on an uplink that loses 3%, found the warning `no-sender-reports` on the sound: once in CI, and in 1 of 60 more runs.

**Cause**, inferred: no failing run's packets were kept. GStreamer reports about every 5 s, so each track sent only two or three reports in that test, and one late or lost left the origin to guess for seconds.

**Fix.** `whip.py` sets the least interval to a second. Each track then sent four to nine.

**Cost.** A few more small packets.

**Test.** That one, unchanged. It passed 56 runs of 56, which alone proves little at that rate.
