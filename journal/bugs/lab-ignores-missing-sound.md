# The lab passed a run in which nobody got any sound

Ids: desk-8

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** A firewall dropped every packet of Opus, and the run passed with all viewers clean.

**Cause.** Only the sound that arrived was judged, for damage and order.

**Fix.** The figure `sound` is the share of a witness's moving picture during which its sound came too, and must be 95% by default. `tidewater` with 60 viewers and `faults/standby` had 100%.

**Cost.** Two numbers for each witness's line. Older records lack them, and are not held to it. Sound under a picture that stands still is not measured.

**Test.** `TestAPictureWithoutItsSoundFails` in `lab/check`.

**A try that failed.** The first form looked for sound at the end of each step, so a failover of 0.9 s counted as silence, and two tests of `lab/run` failed at 93%. It now looks at the step's start (`TestAPauseOfBothPictureAndSoundIsNoSilence`).
