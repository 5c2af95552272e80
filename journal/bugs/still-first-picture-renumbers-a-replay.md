# A still picture at a sender's start renumbers a growing replay

Ids: shelf-7, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** A new sender's video began before its audio, and paused within its first segment. Silence was later put before five listed audio entries, and hls.js stopped. f187c207 did not show it.

**Cause.** That segment is stored only when the video goes on, and it then moved the take's start back.

**Fix.** The packager tells the replay where the publication's first picture lies. A take that will begin there is not listed until it has video.

**Cost.** The audio of such a take waits for the video, or for the sender to leave.

**Test.** `TestAGrowingReplayChangesNoEntryWhenASendersFirstPictureStandsStill`.

**What is left** (close-4, of 7ea1b3e9, by a model tester of fixes). The replay still changes if another layer goes on meanwhile, or if the take follows a long break of the same sender. No fix was tried.
`TestAGrowingReplayChangesNoEntryIfTheFirstOfTwoLayersPausesAtOnce` is expected to fail.

## Fixed in 0.8.0

The above describes 0.7.1. A stopped track's open segment is stored after 2 s, and a replay lists only what lies before the stored settled position. The audio no longer waits for the video. See [the decision](../recording-takes.md). It is shown by `TestAGrowingReplayChangesNoEntryIfTheFirstOfTwoLayersPausesAtOnce`.
