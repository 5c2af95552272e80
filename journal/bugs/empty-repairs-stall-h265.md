# Empty repairs prolong a freeze of H.265 in Chromium

Ids: S8 of 46529776
State: fixed
Found by: a model reviewer, who read the new code against its specifications and libwebrtc

**How it would show.** The picture freezes until the next keyframe, where one more real repair could have ended the freeze. It was not run, since no browser at hand decodes H.265.

**Cause.** By that reading, libwebrtc's buffer for H.265 does not go on past padding to the packets that wait behind a hole.

**Fix.** No frame of H.265 is skipped with empty repairs.

**Cost.** The Go client also waits for such a frame's real repair.

**Test.** A case of `TestOnlyADisposableFrameIsSkippedAndOnlyForTestedClients`.
