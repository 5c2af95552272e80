# A trail was measured in one direction only

Ids: cascade-1 of f187c207

State: fixed

Found by: a model tester (cascade)

**How it showed.** One encoder's later connection lost the air to the earlier one, and took it back 2 s in the past.

**Cause.** The later one then brought pictures that had been skipped, so none matched anything on air.

**Fix.** Each sender remembers its own samples. As it goes on air, it publishes how far it is ahead of the last one. That one skips as much until it has a measurement of its own.

**A try that failed (turn-1).** At first every later sender of that priority skipped as much, so a camera that followed a late file froze the video for 21 s. Now only a sender that was connected at the takeover does, and no replay of the same file. A model tester (senders) found that.

**Cost.** An origin keeps 10 minutes of keyframe digests for each sender.

**What is left.** Two connections that have never brought the same picture cannot be measured. The stated or default trail covers them.

**Tests.** `TestAConnectionThatWasOvertakenRepeatsNothingWhenItReturns` and `TestANewSenderDoesNotInheritTheTrailOfOneThatWasOvertaken`.
