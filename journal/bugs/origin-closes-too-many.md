# A full origin closed a whole crowd of senders, though some fitted

State: fixed

**How it showed.** Twelve ffmpegs came together to an origin with room for about four, and it closed all twelve. A model showed that it could go on to close older senders.

**Cause and fix.** It closed half the newcomers at each saturated sample, and a draining backlog is saturated too. It also went on reading closed senders' slices.
It now estimates each sender's demand, and keeps the oldest that fit. See [origin-capacity.md](../origin-capacity.md).

**Tests.** `TestOfACrowdOnlyTheSendersThatDoNotFitAreClosed`, `TestWhenSendersRaiseTheirBitratesOnlyTheNewestThatDoNotFitAreClosed` and `TestAClosedSendersBacklogIsNotRead`.
