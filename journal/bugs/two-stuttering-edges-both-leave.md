# Two stuttering edges are both emptied, where only one may be

State: fixed

Found by: the schedule `unwell-pair`, in 6 of 20 seeds

**Cause.** An edge took its turn 0.4 s after claiming it, unless it had heard of a rival's claim. A rival that stalls sends its claim late, and hears late of the verdict.

**Fix.** An ailing peer counts as degraded unless its load is under 0.3 s old, and was measured 0.3 s after the claim. A rival that claims later must wait as long, and by then hears of the verdict.

**Cost.** Beside another ailing edge, a verdict takes 0.2 s longer. It waits for as long as that edge's loads take over 0.3 s.

**Test.** `unwell-pair`.
