# Unsent webhooks are replaced by another origin's later ones

State: fixed

Found by: a fleet of real processes with a mock receiver

**How it shows.** The receiver was down, and so was the second origin. A stream started, and the event waited on the first origin's disk. That origin died, the second came back, and a new sender started there.
When the first origin and the receiver were back, only the second start was delivered. Nothing counted the first as dropped. The receiver's view of the stream's present state was right.

**Cause.** `tracker.adopt` replaced a stream's whole history with one whose latest event is later. It cannot tell events that the other origin has delivered from those that it never had.
By reading the code, a takeover on one side of a split can be lost in the same way.

**The first fix.** An origin kept its own earlier events before the other's pending ones. But if the other origin delivered its later event first, the earlier ones were still dropped, to keep the stream's order.

**The fix.** An event leaves the queue only when its own ID is known to be delivered or given up. Each history lists its last 64 such IDs, and two histories merge as a union.
An old event can now arrive after a newer one. The manual already had receivers go by the latest `timestamp`, so order was not worth a loss.

That needs one more rule: a session's first event has its plain ID only if it also has its plain time. Before, an origin raised the time above that of the event before and kept the ID. A receiver that had that ID from
another origin would then have taken the late event for the latest. The rule made the field `NewestSince` needless.

**Tests.** `TestAnEventIsSentAlthoughAnotherOriginDeliversALaterOneFirst`, the 500 seeds of `TestEveryEventIsDeliveredWhateverOriginsMiss`, and the schedule `webhooks-origins-take-turns`.
