# A viewer is slow to rise to a layer that just fits its link

State: open

**How it shows.** Chromium behind 2.5 Mbit/s took over 5 s to rise to a layer of 2 Mbit/s in 4 of 96 runs on a loaded machine, and in 1 of 24 at bfc2281e. Its video plays on the lower layer meanwhile.

In the edge's rig, 18 of 100 viewers who joined a new stream took 5 to 6 s, with no jitter. With 5 or 10 ms of jitter, 6 of 200 took 10 to 23 s.

**Cause.** A layer that takes over 75% of the capacity must fit 88% of it for 1.5 s, with 4% of slack, and then waits for a keyframe. Both sides of that comparison move by about as much as the slack.

- The layer's measured rate swings from 1.93 to 2.12 Mbit/s with each keyframe. A new stream's starts at 2.8, and is still 2.27 just after its second keyframe.
- The capacity read 2.22 to 2.45 Mbit/s in the browser's runs. Jitter lowers it.

So a keyframe can restart the 1.5 s, and each restart costs a group.

**Not tried.** Measuring a layer's rate over whole groups would remove the swing. That rate also drives admission, so the change needs all the simulations.

**Test.** `TestALayerThatJustFitsIsTakenWithinFiveSeconds` in `internal/edge` is expected to fail. `TestALayerThatJustFitsIsTakenByAYoungStreamsFourthKeyframe` keeps the case without jitter from getting worse.
