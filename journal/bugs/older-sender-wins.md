# The newer of two senders was replaced by the older

Ids: none

State: fixed

Found by: a model tester (tests on a machine that stalls)

**How it showed.** Two senders without a priority began 0.6 s apart. The newer fell silent for 2 s before the older had been closed. The older took the air, and the newer was told `replaced` for good.

**Cause.** A sender that has been on air takes it back only if it is clearly the newer, so that two never take turns. That margin was a second for all, though only a sender that has published again is dated so roughly.

**First fix.** In a first session the margin became 250 ms and the doubt of the other's times. A sender that had to publish again was still dated by its own word, and lost unless it began a second later.

**Fix.** [A total order of senders](../order-of-senders.md), which needs no margin.

**Tests.** `TestANewerSenderThatFallsSilentAtOnceIsNotReplacedByTheOlder` and `TestANewerSenderThatMustPublishAgainAtOnceIsNotReplacedByTheOlder` in `treesim`.
