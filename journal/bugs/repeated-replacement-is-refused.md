# A repeated offer with `replaces=` needs a seat of its own

State: open

Found by: a model tester of hand-overs

The find is last-2, and f187c207 has it too. A viewer whose answer was lost repeated its offer at a full edge, and got `full` for 5 s. Its old session played on.

**Cause.** `beginReplacing` counts a partner that has never connected.

**Option, not built.** The edge could close that partner. But a client that has sent one offer to two doors may be about to use it.

**Test.** `TestAReplacementWhoseAnswerWasLostCanBeRepeated` is expected to fail.
