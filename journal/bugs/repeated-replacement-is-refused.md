# A repeated offer with `replaces=` needs a seat of its own

State: fixed

Found by: a model tester of hand-overs

The find is last-2, and f187c207 has it too. A viewer whose answer was lost repeated its offer at a full edge, and got `full` for 5 s. Its old session played on.

**Cause.** The edge counted a partner that had never connected.

**Fix.** A later offer takes the share over from one that has not connected. The earlier one stays open, since a client that has sent one offer to two doors may be about to use it.
The first to connect gets the share, and any other that connects needs a seat of its own.

**Cost.** None.

**Test.** `TestAReplacementWhoseAnswerWasLostCanBeRepeated` and `TestOfTwoReplacementsTheFirstToConnectSharesTheSeat`.
