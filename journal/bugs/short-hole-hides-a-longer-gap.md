# A short hole hid the rest of a longer gap

State: fixed
Found by: `TestNoWriteMakesAStoreSayLess`, with seed 114

**How it showed.** A recording lacked 6 s, and listed the first 2 s.

**Cause.** A gap between two segments counted as named if any stored hole touched it.

**Fix.** What the holes leave of a gap is listed too. **Cost:** none.

**Test.** That one.
