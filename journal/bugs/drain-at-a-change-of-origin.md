# A drain during a change of origin costs a keyframe

State: fixed

Found by: a model tester of feeds (feed-7)

**How it showed.** An edge drained between the drain of the origin on air and the standby's first keyframe. Go viewers that moved by a second session froze for 3.7 s, where the others froze for 1.8 s.

**Cause.** The viewer was hearing the standby's sound without a picture, so it took its `after=` from the sound. The draining edge sends sound until the viewer has moved, but no picture of a new sender.
So the timestamp lay past a keyframe that the viewer never had, and the next edge passed over it. The player takes no `after=` from sound.

**Fix.** If an offer names its last frames, an `after=` that comes from sound lies 1 s before that sound. It still covers all the video that was received, and `heard=` keeps the sound from repeating.

**Cost.** A viewer of sound alone who moves to a timeline that is a little behind its own can wait up to 1 s longer. That is from the code, and was not measured.

**Test.** `drain-at-a-change-of-origin` in `internal/sim` failed 20 of 20 seeds without the fix, and passes 60 with it.
