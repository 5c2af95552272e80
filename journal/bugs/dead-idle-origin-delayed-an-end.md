# A dead idle origin delayed the webhook of an end

State: fixed

Found by: a model tester of the operator's state (state-15)

**How it shows.** While another origin was dead, `stream.ended` came 30 s after a sender's death, and not 13 s.

**Cause.** While an origin is silent, an edge must confirm an end. Edges list a dead sender's stream until its session times out.

**The fix.** An origin reports the silent senders that still hold their streams. Such a stream has ended once an edge takes all the silent origins for dead, and sees no sign of a split.

**Cost.** One more call to three edges in each round in which an origin is silent and a stream is missing.

**Test.** `TestAnIdleOriginsDeathDelaysNoEnd`.
