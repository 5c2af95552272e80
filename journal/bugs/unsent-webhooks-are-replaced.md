# Unsent webhooks are replaced by another origin's later ones

State: open

Found by: a fleet of real processes with a mock receiver

**How it shows.** The receiver was down, and so was the second origin. A stream started, and the event waited on the first origin's disk. That origin died, the second came back, and a new sender started there.
When the first origin and the receiver were back, only the second start was delivered. Nothing counted the first as dropped. The receiver's view of the stream's present state was right.

**Cause.** `tracker.adopt` replaces a stream's whole history with one whose latest event is later. It cannot tell events that the other origin has delivered from those that it never had.
By reading the code, a takeover on one side of a split can be lost in the same way.

**A fix,** which has not been tried, must merge the two queues by time and accept duplicates. It must also change `settle`, which drops every event before one that another origin has delivered.

**Test.** The expected failure `TestAnOriginKeepsUnsentEventsThatAnotherNeverHad`.
