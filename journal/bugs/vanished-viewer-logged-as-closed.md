# The session log calls a vanished viewer `closed`

State: fixed

Found by: seed 27013 of the outside campaign, on real processes

**How it showed.** A stock viewer vanished 2 s before a rolling restart. Its line said `closed`, and not `timed-out`.

**Cause.** A silent viewer's session lasts 7 s. A drain in that time told it to leave, and `endVisit` gave that reason before it looked at the silence.

**Fix.** A drain is the reason only for a viewer that still has its seat. A silent one loses that after 1.2 s.

**Test.** `lines-of-a-drain` in `sim` failed 10 seeds of 10 without the fix, and passes 60 with it.
