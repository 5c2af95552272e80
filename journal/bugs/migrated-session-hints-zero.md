# A migrated session that is asked to move repeats a second of audio

State: fixed

Found by: a campaign of faults on real processes

**How it showed.** 15 of 36 Go clients with two streams played 1 s of audio twice, which breaks P2. Each had migrated, and was asked to open a new session while one stream still waited for its keyframe.

**Cause.** A cursor that had not begun gave zero as its hand-over position, and the audio carried that. A client ignores it if the line's video has not begun, but a migrated session's had, at the last edge.
It asked for `after=0`. While timestamps are over 2^31 that lies ahead, so the next edge took it for a lost timeline and shifted its timestamps. They then no longer ordered the two sessions.

**Fix.** Such a cursor gives the timestamp after which it was itself to begin. The client takes the later of that and its own last frame.

**Test.** `TestACursorThatHasNotBegunHandsOverWhereItWasToBegin`.
