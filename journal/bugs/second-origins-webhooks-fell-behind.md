# A second origin's webhooks fell further and further behind

State: fixed

Found by: a model tester of the operator's state (state-22)

**How it shows.** The first origin could not reach the receiver. Four events came 15, 29, 40 and 53 s late.

**Cause.** An event's wait of 15 s began when the one before it was delivered.

**The fix.** It begins when the event comes to the origin.

**Cost.** A second origin joins in sooner when a receiver works through a backlog, which may then get more duplicates.

**Test.** `TestTheSecondOriginSendsEveryEventThatHasWaitedItsTurn`.
