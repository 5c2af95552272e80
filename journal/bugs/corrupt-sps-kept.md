# One corrupt SPS led every later keyframe

Ids: frames-8

State: fixed

Found by: a model tester (the fixes to senders' frames)

**How it showed.** A sender with its sets once had a delta replaced by an SPS with the forbidden bit. 155 of 236 frames then went out under it. The fix in [stale-parameter-sets.md](stale-parameter-sets.md) caused this.

**Cause.** Any SPS in a dropped piece without a slice was kept at once, and the forbidden bit was not looked at.

**Fix.** No set with that bit is ever kept. An SPS without a picture is only offered, and is taken when the next slice header shows that a keyframe followed it.
One keyframe header or fragment after a gap no longer casts doubt by itself: the next header must bear it out. The script counts 0 such frames.

**Cost.** None known.

**Test.** The seeds of `FuzzOneBadPacket` in `internal/origin`. It passes with `-fuzz` again, and no longer panics when too few frames come.
