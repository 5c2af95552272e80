# While a machine is silent, a drain can cost slides a group

Ids: frames-9

State: open

Found by: a model tester (the fixes to frames and drains)

**How it shows.** A machine that was origin and edge is silent, and a stream of one frame a second with no sound has begun since. If its next frame at a drain is a keyframe, the picture stands for 3.2 s. With that machine up it is 2.1 s.

**Cause.** No packet carries the news, so the viewer moves when its session ends, just after that keyframe. The next edge believes no cursor while there may be another side with the same ticks (bug-two-timelines.md), and gives only what comes after the move.

**Not fixed: no time.** That doubt keeps pictures from being shown twice, which is the worse harm. The draining edge could tell the news without a frame, but a page reads no RTCP.

**Test.** `TestKnownIssues/slides-lose-a-group-in-doubt` in `sim` is expected to fail.
