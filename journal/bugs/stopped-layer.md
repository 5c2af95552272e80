# A viewer of a stopped layer passed over a keyframe

Ids: media-15

State: fixed

Found by: a model tester (media)

**How it showed.** The top layer stopped, another viewer's request took the gate's window, and the picture stood for 3.1 s although the lowest layer had a new keyframe.

**Cause.** The cursor waited for its target alone.

**Fix.** Once its own layer has stopped, it goes on at any running layer's keyframe, and changes to the target later. The gap in that case was 0.83 s.

**Tries that failed.** Taking the first keyframe to come: the lowest layer's is a moment ahead of the target's for the same picture. The target now has to draw level first.

**Cost.** None measured.

**Test.** `TestAStoppedLayerIsLeftAtAnyOtherLayersKeyframe`.
