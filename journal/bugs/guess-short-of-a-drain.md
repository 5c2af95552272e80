# A viewer's guess falls short of a drain's cursor

Ids: K9
State: fixed
Found by: drain-hand-over.md

**How it showed.** Once, on a link of 360 kbit/s, frame 1080 came from the new edge after 1087 from the old.

**Cause.** The client guesses the cursor from the last frame shown, and the old edge counts from the last one sent. A keyframe between the two is then sent by both edges.
Neither edge is wrong: the old one never hears the guess, and the new one sends nothing at or before the cursor that it was given.

**Fix.** None is new. Only the client knows both cursors, and the Go client already ends the old line at its guess; the player does not guess. The run itself was not repeated.
With the client's guard taken out, its test shows frames past the guess, which bears the cause out.

**Cost.** The rest of a group, in such a drain.

**Test.** `TestNothingIsShownPastAGuessThatFallsShortOfTheDrainCursor` in `client/viewer`.
