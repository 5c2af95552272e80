# The newer of two senders was replaced by the older

Ids: none

State: partly fixed

Found by: a model tester (tests on a machine that stalls)

**How it showed.** Two senders without a priority began 0.6 s apart. The newer fell silent for 2 s before the older had been closed. The older took the air, and the newer was told `replaced` for good.

**Cause.** A sender that has been on air takes it back only if it is clearly the newer, so that two never take turns. That margin was a second for all, though only a sender that has published again is dated so roughly.

**Fix.** In a first session the margin is 250 ms and the doubt of the other's times, a second at most.

**Cost.** None known. Of two that begin within that margin, either may keep the stream.

**What remains.** If the newer one has to publish again, it is dated by its own word, and loses unless it began a second later. On a machine that stalls three or four times in a row, 4 of 60 seeds still end that way; that this is their cause is not traced.
A smaller margin would let two senders replace each other for ever. `TestANewerSenderThatMustPublishAgainAtOnceIsNotReplacedByTheOlder` is expected to fail.

**Test.** `TestANewerSenderThatFallsSilentAtOnceIsNotReplacedByTheOlder` in `treesim`.
