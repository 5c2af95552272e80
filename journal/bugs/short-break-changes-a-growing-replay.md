# A break of 6 to 10 s changes a growing replay's last entry

Ids: shelf-11, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** After a sender's break of 7.8 s, the last video entry grew from 0.1 s to 4 s, and hls.js stopped. f187c207 did not show it.

**Cause.** `withoutBreak` cut a held picture at once, although the take could still go on after it.

**Fix.** A growing take lists that segment only once that is known.

**Cost.** The entry appears about one segment later.

**Test.** `TestAGrowingReplayChangesNoEntryHoweverLongItsSendersBreak`.
