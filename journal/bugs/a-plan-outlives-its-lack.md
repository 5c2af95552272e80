# An edge that has all streams again hands its viewers to a backup that lacks one

State: fixed

Found by: a model tester of the latest fixes

The find is last-3 of 7e40644e, a regression of [this fix](backup-lacks-a-stream.md). Some 8 s after a cut of 3 s, a healthy edge handed all six stock viewers to a backup that lacked their main picture.

**Cause.** Nothing dropped the hand-over's plan when the lack ended. Its motive was then empty, and such a hand-over settles for a backup that is behind after `catchUpWait`.

**Fix.** A plan whose only reason is a lack ends with that lack. It stays if a drain, an overload or the end of an interim has asked for it too.
That alone was not enough where both edges had lost the same stream, about which a proposal asked nothing. Such a plan now asks the heir for a fresh frame of it.

**Cost.** If the lacked stream is a still picture, the hand-over may wait for one of its frames.

**Test.** `TestAHandOverForALackAsksTheHeirForThatStream` holds the second part. The schedule `outlive-a-passing-lack` plays the faults, but passes without the fix too, so only the tester's scripts show the first part.
