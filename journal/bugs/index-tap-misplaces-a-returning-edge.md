# The lab misplaced the SRTP indexes of an edge that got a session back

State: fixed

Found by: the lab, at [365,200 viewers](../where-the-time-goes.md)

**How it showed.** P1 was broken 1,404 times, at five stock viewers. All five had left one edge when it was killed, and were handed back to it 55 s later.

**Cause.** A packet carries only 16 bits of its index. The tap placed a returning sender's packets near that sender's last, as is right for one that wakes from a pause.
After over 32,768 packets that is a whole wrap too low. The tap then compared them with tags of a minute before, on the few pages that a jump had kept it from dropping. It was also blind to a real reuse there.
The record holds no packets, so we infer that this is what happened: the five fit it, and the test gives the same reports.

**Fix.** A returning sender goes on from its own last index or from the highest, whichever is nearer.

**Test.** Two cases of `TestTheTapFindsAnIndexThatTwoPacketsShare`. Without the fix, one has false reports, and the other misses true ones.
