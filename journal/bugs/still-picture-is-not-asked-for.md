# Nobody asked for a still picture's keyframe

Ids: cascade-7 of f187c207

State: fixed

Found by: a model tester (cascade)

**How it showed.** A sender's picture stood still after a long group, and its audio went on. An edge that then took the stream up refused every viewer.

**Cause.** Parents let a long group go, since another can be asked for. But an edge asked only when a delta came.

**Fix.** It also asks when the audio of a sender with video comes, and no layer has had a keyframe.

If no video has come after 3 s, the camera has gone. The edge then serves the audio, as it does for a sender whose picture has yet to begin, and adds the picture when that returns.
Keeping the last picture for new edges was dropped on paper. It takes the whole group, which has no bound, and the keyframe alone may be hours old.

**Cost.** Such a sender is asked for as long as it sends no keyframe. A new edge refuses its viewers for those 3 s, and they get no still of the last picture.

**Tests.** `TestAnEdgeAsksForTheKeyframeOfAStillPicture` and `TestANewEdgeServesTheAudioOfAStreamWhoseCameraHasGone`.

**Review.** A model reviewer who did not write the change found that the test of the audio asks for less than the expected failure that it replaced, which wanted the last picture.
`TestANewEdgeHasAPictureOfAStreamWhoseCameraHasGone` is back beside it, still expected to fail, and the missing still is a known issue.
