# A drain ends stock sessions while their only other edge is cut off

State: open

Found by: seed 27019 of the outside campaign, on real processes

**How it shows.** One of two edges heard no node for 7 s, and the other got SIGTERM 0.6 s into that. Every stock viewer got a goodbye, although the first edge was back long before the drain's 25 s were up.

**Cause.** The draining edge won the deaf one's sessions. It seats no session without a promise, and had no third edge to pass them to, so it ended them after 2 s (`standby.TakeOver`).
It ended its own after waiting 3 s for a backup (`backupWait`).

**Not tried.** A draining edge would have to seat inherited sessions, and keep all stock sessions for most of its 25 s. The last edge of a fleet that is being stopped must not wait like that.

**Test.** `TestKnownIssues/a-drain-does-not-outwait-a-cut` in `sim`, whose schedule shows it in 40 seeds of 40.

**Review.** A model reviewer who did not write the change checked the long gap that this schedule was later allowed as a side effect. A session that has been ended always has one, and no schedule that must pass is affected.
