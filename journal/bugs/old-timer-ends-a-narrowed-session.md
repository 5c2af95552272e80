# An earlier narrower token's timer ends a session early

Ids: tally-5 of 813800dd
State: fixed
Found by: a model tester, on the core

**How it showed.** After a narrower renewal, a full one, and another narrower one 24 s later, the session ended after 1 s in place of 25.

**Cause.** The first renewal's timer only asked whether the session was narrowed.

**Fix.** The session keeps the time at which it is to end. That costs nothing.

**Test.** `TestASecondNarrowerTokenGetsTheWholeOverlap` in `control/frontdoor`.
