# A growing replay changes its gaps when the sound returns before the video

Ids: spool-7
State: fixed
Found by: a model tester, on recent fixes

## How it showed

The video stopped, later the sound too for 12 s, and both returned. Up to three gaps that the replay had listed became other entries.

## The cause

The sound's return begins a new take, so the old one is listed as whole. Its last video segment is stored only when the video returns.

## The fix

A take's video counts as growing until a later take has pictures or another sender. That alone still changed an entry of a layer that stayed away after another had returned. So such a layer's last segment is marked as late, as it is within one take.

## The cost

While the video is away, its growing replay waits at the last stored picture, and no longer at the end of that take.

## The test

`TestAGrowingReplayChangesNoEntryWhenTheSoundReturnsBeforeTheVideo` in `internal/packager/recording`.
