# A stock sender that kept reconnecting kept the others at an origin that nobody heard

Ids: owed-5

State: fixed

Found by: a model tester (the fixes)

**How it showed.** An origin lost its link to the only edge. One of its two stock senders published anew every 5 s. Neither was ever sent to the other origin, and both streams were dark for the 30 s of the cut.

**Cause.** Every new sender restarted the 10 s after which such an origin closes and refuses them. That was meant only for a node that may be the last one alive, and serves alone once it has a sender.

**Fix.** Only that node restarts the wait. The gap was then 11.2 s, as without the impatient sender.

**Cost.** None known.

**Test.** `TestASenderThatKeepsReconnectingKeepsNoOtherAtAnOriginThatHasLostItsOnlyEdge` in `treesim`.
