# A viewer is slow to rise to a layer that just fits its link

Ids: N4 of f187c207, and row 19 of the review of its checks

State: partly fixed

Found by: `e2e/browser/links.test.js`

**How it shows.** Chromium behind 2.5 Mbit/s took over 5 s to rise to a layer of 2 Mbit/s in 4 of 96 runs on a loaded machine, and in 1 of 24 at bfc2281e. Its video plays on the lower layer meanwhile.

In the edge's rig, 18 of 100 viewers who joined a new stream took 5 to 6 s, with no jitter. With 5 or 10 ms of jitter, 6 of 200 took 10 to 23 s.

**Cause.** A layer that takes over 75% of the capacity must fit 88% of it for 1.5 s, with 4% of slack, and then waits for a keyframe. Both sides of that comparison move by about as much as the slack.

- The layer's measured rate swings from 1.93 to 2.12 Mbit/s with each keyframe. A new stream's starts at 2.8, and is still 2.27 just after its second keyframe.
- The capacity read 2.22 to 2.45 Mbit/s in the browser's runs. Jitter lowers it.

So a keyframe can restart the 1.5 s, and each restart costs a group.

**Fix.** A viewer's layers are now chosen by their rates over the last whole group (`meter.SteadyRate`). Admission keeps the running rate. Of 100 viewers of a new stream in the rig:

| Jitter | Over 5 s, before | After | The longest, before | After |
|---|---|---|---|---|
| None | 46 | 21 | 7.0 s | 6.6 s |
| 5 ms | 47 | 25 | 10.5 s | 9.7 s |
| 10 ms | 52 | 34 | 13.3 s | 11.3 s |

**Cost.** A change of under 20% in a layer's rate reaches that choice only at the next keyframe, or after 4 s.

**What is left.** In both late seeds that were traced, the viewer came in the stream's first group, before any whole group could be measured. The 1.5 s and the wait for a keyframe follow that. Jitter still lowers the capacity.

**Test.** `TestALayerThatJustFitsIsTakenWithinFiveSeconds` in `internal/edge` is expected to fail. `TestALayerThatJustFitsIsTakenByAYoungStreamsFourthKeyframe` keeps the case without jitter from getting worse.
`TestKeyframesDoNotMoveTheSteadyRate` covers the fix. The browser's test has its 5 s again, and now also requires that the layer rises. That part is marked `todo`, so it is reported and fails no run.
