# A drain that cost nobody a picture raised the alert for slow joins

Ids: desk-11

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** A minute after a drain, the alert said that joins took 2.3 s on a nearly empty edge, and the runbook said to start more.

**Cause.** A mover's session begins at the next keyframe, while its old edge plays on. The new edge counted that wait as its own.

**Fix.** For a mover the time counts from when its keyframe is there. **Cost.** The figure leaves out movers' handshakes.

**Test.** `TestAMoversWaitForTheNextKeyframeIsNoSlowFirstFrame` in `node`.
