# Nobody asked for a still picture's keyframe

Ids: cascade-7 of f187c207

State: partly fixed

Found by: a model tester (cascade)

**How it showed.** A sender's picture stood still after a long group, and its audio went on. An edge that then took the stream up refused every viewer.

**Cause.** Parents let a long group go, since another can be asked for. But an edge asked only when a delta came.

**Fix.** It also asks when the audio of a sender with video comes, and no layer has had a keyframe.

**Cost.** Such a sender is asked for as long as it sends no keyframe.

**What is left.** If it never does, because its camera has gone, that edge still has no picture to start a viewer with.

**Tests.** `TestAnEdgeAsksForTheKeyframeOfAStillPicture`. `TestANewEdgeHasAPictureOfAStreamWhoseCameraHasGone` is expected to fail.
