# A growing replay changes its gaps when the sound returns before the video

Ids: spool-7
State: open
Found by: a model tester, on recent fixes

## How it showed

The video stopped, later the sound too for 12 s, and both returned. Up to three gaps that the replay had listed became other entries.

## The cause

The sound's return begins a new take, so the old one is listed as whole. Its last video segment is stored only when the video returns.

## The fix

None was tried.

## The cost

None.

## The test

`TestAGrowingReplayChangesNoEntryWhenTheSoundReturnsBeforeTheVideo` in `internal/packager/recording` is expected to fail.
