# `no-repair` blamed a sender that was never asked

Ids: frames-6

State: fixed

Found by: a model tester (the fixes to senders' frames)

**How it showed.** After an outage of 300 ms the operator was told to turn on NACK, which was on.

**Cause.** Holes that the budget gave up counted as the sender's failure.

**Fix.** They are counted apart, and the warning leaves them out. They still count in `sender_lost_packets_total`.

**Cost.** A sender that offers NACK and never answers is named only by its smaller losses.

**Test.** `TestASenderIsNotBlamedForRepairsThatItWasNotAskedFor` in `internal/origin`.
