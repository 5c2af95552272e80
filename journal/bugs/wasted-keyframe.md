# The keyframe that a change of layer asked for was not used

Ids: media-18

State: fixed

Found by: a model tester (media)

**How it showed.** With a sender that has no reports and makes keyframes only when asked, a PATCH took 3.1 to 3.3 s and two requests.

**Cause.** The edge asked at once, so the answer lay within what the viewer had to skip.

**Fix.** No cursor asks while a keyframe made now would be too soon for it, whether it changes layers or has moved. The change took 0.35 s.

**Cost.** The request leaves later by the skew.

**Test.** `TestTheKeyframeThatAChangeAsksForIsUsed`.
