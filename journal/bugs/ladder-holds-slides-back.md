# A ladder holds three pictures back, which is 3 s for slides

State: fixed

Found by: a model tester of the gateway (gateway-21)

**How it showed.** At one frame a second, a new slide comes 2.9 s late, and its audio on time.

**Cause.** The second and third decoder threads and the deinterlacer each hold one picture.

**Fix.** Slides get an ffmpeg with one decoder thread and no deinterlacer. The gateway tells them by the first two pictures, before ffmpeg has yielded any, and from then on by each group.
One thread for every source was dropped on paper, since it may be too slow for large HEVC. The script's slide now comes 0.0 s late.

That ffmpeg at first probed its input like the other, which takes a dozen pictures. So a turn to slides froze the video for 12 s (claim-5, from a model tester of the fix). It is now told the frame rate, and probes nothing.

**Cost.** A source that turns to slides has three held back until its group has ended. It then gets a new ffmpeg, which freezes the video briefly.

**Tests.** `TestALadderHoldsNoSlideBack` and `TestASourceThatTurnsToSlidesAndBackGetsANewChildEachTime`.

**Review.** A model reviewer who did not write the change found `TestALadderHoldsNoSlideBack` stricter than the test that it replaced. It sends 6 slides and not 20, but at three rates, and none may be held back.
