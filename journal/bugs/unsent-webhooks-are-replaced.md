# Unsent webhooks are replaced by another origin's later ones

State: partly fixed

Found by: a fleet of real processes with a mock receiver

**How it shows.** The receiver was down, and so was the second origin. A stream started, and the event waited on the first origin's disk. That origin died, the second came back, and a new sender started there.
When the first origin and the receiver were back, only the second start was delivered. Nothing counted the first as dropped. The receiver's view of the stream's present state was right.

**Cause.** `tracker.adopt` replaced a stream's whole history with one whose latest event is later. It cannot tell events that the other origin has delivered from those that it never had.
By reading the code, a takeover on one side of a split can be lost in the same way.

**What is fixed.** An origin now keeps its own earlier events before the other's pending ones, and the receiver may get a duplicate.

**What is left.** If the other origin delivers its later event first, the earlier ones are still dropped, and are not counted. Sending them then would break a stream's order.

**Tests.** `TestAnOriginKeepsUnsentEventsThatAnotherNeverHad`, and the expected failure `TestAnEventIsSentAlthoughAnotherOriginDeliversALaterOneFirst`.
