# A viewer who joined late in a long group lost it while catching up

Ids: none

State: fixed

Found by: a model tester (a lead, from reading the cache)

**How it showed.** In the cache's tests, with a sender that makes no keyframe for over 2,048 frames. A viewer who joined 240 frames before that limit got 569 frames, and then none until the next keyframe. It was not run on real processes.

**Cause.** A joiner starts at the group's keyframe, and catches up at three times real time. When the group outgrew the track, all but its last 3 s went at once, and the joiner's next frame with them.
One that was let in just before could also find the keyframe gone when it had connected.

**Fix.** Until the next keyframe, such a track loses only the frames that it has no room for, and a joiner keeps ahead of that. In the last sixteenth before either limit, the group no longer counts as one to start from.

**Cost.** The track stays at its limit, 48 MB at most, for the rest of the group. Newcomers to a sender that ignores requests are told `unavailable` up to 128 frames sooner.

**Test.** `TestAViewerWhoIsLetInLateInALongGroupSeesAllOfIt` in `internal/edge/cache`.
