# A take's last pictures lengthen a silence that the replay has listed

Ids: spool-7 (what is left of it)
State: fixed
Found by: a test

## How it showed

Video and sound stopped together for 12 s, and the sound returned first. When the video returned, the first take's last entry of silence in the AAC replay grew by 7 ms and changed its name.

## The cause

Silence fills the audio to the end of its take. The segment in which the video stopped is stored only when that returns, and moves the take's end if its pictures outlast the sound.

## The fix

None was tried. [The video's replay waits for that segment](replay-lists-gaps-for-an-open-segment.md). If the audio's did too, its listeners would get nothing new for as long as the video is away.

## The cost

None.

## The test

`TestAGrowingReplayKeepsItsSilenceWhenATakesLastPicturesAreStoredLate` in `internal/packager/recording` is expected to fail.

## Fixed in 0.8.0

The above describes 0.7.1. The last pictures are stored before the settled position passes them, so the end of a span is known before its silence is listed. See [the decision](../recording-takes.md). It is shown by `TestAGrowingReplayKeepsItsSilenceWhenATakesLastPicturesAreStoredLate`.
