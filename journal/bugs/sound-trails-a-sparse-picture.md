# A mover got a keyframe twice if the sound trailed a sparse picture

Ids: ledger-2 (the second of that name)

State: fixed

Found by: a model tester (the core, with a record)

**How it showed.** A stream had one picture a second, and its sound left the encoder 0.9 s late. When an edge was killed just after a keyframe, 21 and 41 of 180 moves of Go viewers showed that keyframe again.

**Cause.** After 0.5 s without a picture the client resumed from its sound's position, also where that lay before the last picture.

**Fix.** It resumes from the later of the two.

**Cost.** None.

**Tests.** `TestAMoverResumesAfterTheLaterOfItsPictureAndItsSound` in `client/viewer`, seen to fail. The case that first showed it had no repeat in 180 moves.
