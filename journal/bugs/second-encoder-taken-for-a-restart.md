# A second encoder was taken for a restart of the first

Ids: leads-3 of f187c207

State: fixed

Found by: a model tester (leads)

**How it showed.** On default settings, an encoder 2 s later than the one that had just hung up repeated 39 to 50 pictures.

**Cause.** A sender of the same priority that connected after the last frame was spared the default trail.

**Fix.** That rule is gone. Only the same sender, by `resume=`, or its twin is spared.

**Cost.** In the simulation, a quick restart with a keyframe every 2 s and no stated trail freezes the video for over 4 s, where it took under 1.5 s. With `trail=0` it still takes under 1.5 s.

**Tests.** `TestALaterEncoderThatFollowsAnotherOfItsRankRepeatsNothing`, `TestARestartedEncoderWaitsOnlyForItsTrail` and `TestRandomFaultsOfLoopsAndSendersThatStateNothing`.
