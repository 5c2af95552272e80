# The schedules of a drain in a split could put both senders on one side

State: fixed

Found by: the schedule `selective-split-drain`

**How it showed.** After a change to the timers that an origin starts with, 24 of 40 seeds failed, where none had before.

**Cause.** The schedule published as the nodes started. In the seed that was traced, origin-1 was not ready yet, so the primary went to origin-2, as `origin=` allows. The near side then had no sender, which the schedule takes for granted.

**Fix.** The nodes run for half a second before the sender comes. The checks are the same.

**Cost.** None.

**Test.** The schedules `split-drain` and `selective-split-drain`.

**Review.** A model reviewer who did not write the change accepted the head start. Without it, 9 of 12 seeds failed, and those were exactly the ones whose primary was at origin-2.
Every schedule whose first sender names its origin now has that head start, so none of those tests a sender at a booting origin. Without it, 1 of 40 runs of `webhooks-*` failed, with a true event that named the other origin. No check or limit has changed.
