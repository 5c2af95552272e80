# Two origins with one name both took senders, and edges called one's streams not live

Ids: ledger-3

State: partly fixed

Found by: a model tester (the fixes)

**How it showed.** Two halves of a fleet each had an origin of the same name, and were then joined. Each edge lacked one origin's streams, and said `not-live`. Neither origin knew of the clash.

**Cause.** Gossip and the tree keep one node for each name. The guard against a clash holds back only an origin that has no child. Nodes compared their views by names alone, so these two seemed to agree.

**Fix.** Views are compared by addresses too. A node that hears of a second origin under a name calls it every second while it runs (`fleet/twins.go`). So both origins log the clash and `status` warns of it,
and edges say `unavailable`, with the name, for what they lack.

**Cost.** While a second origin of one name runs, no stream is `not-live`, even if that origin takes no sender.

**What is left.** Each edge still gets only one origin's streams, until the operator renames one. No fix was tried, for want of time. Linking to both would give a child to every stray twin, which the guard now keeps without senders.

**Tests.** `TestAnEdgeDoesNotSpeakForAnOriginWhoseNameAnotherHas`. `TestAnEdgeGetsTheStreamsOfTwoOriginsWithOneName` is expected to fail.
