# A feed that repeats its parameter sets loses seconds as its conversion begins

Ids: reports-2 of 46529776
State: fixed
Found by: a model tester, who tried the triggers of bugs that have been reported of other software

**How it showed.** With a keyframe every 10 s and an SPS every second, viewers and the recording lost 181 pictures.

**Cause.** Any picture with an SPS counted as a place where ffmpeg can begin, so the backlog let go of the keyframe. MPEG-2's sequence header had the same mistake.

**Fix.** Either header marks a start only beside an intra picture. A recovery point is now also found behind other messages in its unit.
An intra refresh no longer displaces an earlier start while the video passes, since ffmpeg shows nothing for a whole period after one.

**Cost.** None.

**Tests.** `TestAHeaderMarksAnEntryPointOnlyBesideAnIntraPicture` and `TestATakeoverKeepsItsStartThroughAnIntraRefresh`.
