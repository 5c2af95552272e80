# While a machine is silent, a drain could cost slides a group

Ids: frames-9

State: fixed

Found by: a model tester (the fixes to frames and drains)

**How it showed.** A machine that was origin and edge is silent, and a stream of one frame a second with no sound has begun since. If its next frame at a drain is a keyframe, the picture stands for 3.2 s. With that machine up it is 2.1 s.

**Cause.** No packet carries the news, so the viewer moves when its session ends, just after that keyframe. The next edge believes no cursor while there may be another side with the same ticks (two-timelines.md), and gives only what comes after the move.

**Fix.** That doubt keeps pictures from being shown twice, and stays. If a viewer moves by itself and gets no sound, the edge now decides where to stop only as it takes that viewer's next picture.
That picture carries the news, keyframe or not, and the edge stops at a later keyframe. It waits until 1.5 s after the last picture at most. A notice by RTCP was not built, since a page reads none.

**Cost.** Such a viewer's drain begins one frame later, and so may end a group later.

**Left as it was.** Pictures that are over 1.5 s apart, and hand-overs that even out the load, still tell the viewer with whatever comes next.

**Test.** The schedule `drain-slides-in-doubt` in `sim`, on the 40 seeds that were expected to fail. The case that first showed it was not run again.
