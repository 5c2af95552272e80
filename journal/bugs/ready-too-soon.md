# A node that had started or woken was ready, and called a live stream not live

Ids: tree-4, operator-26, K12, fleet-4, upkeep-3, upkeep-8, ledger-2, ledger-5

State: fixed

Found by: a model tester (tree, operator, the fixes to feeds and seats, upkeep, ledger); fault-campaign.md

**How it showed.** A restarted node said `not-live` for half a second, or for as long as it was cut off. A woken edge listed no stream until a far origin answered.

**Cause.** The first origin to answer made a node fed, after 200 ms at most, and often it was the node's own. Nothing asked whether a seed had been reached.

**Fix.** Gossip says when the node has joined (`fleet/standing.go`). A cold or woken node waits for that, and for every origin that gossip has alive, up to 2.5 s. Apart from being ready, an edge
says `not-live` only while it has word from all of those, and otherwise `unavailable`. The rule of reading the same list twice is gone.

**Tried.** An origin without an edge at first waited for its seeds too. `spillway up` then never got past its first origin, and nor would an operator who starts one ready node at a time.
Always waiting the 2.5 s kept an edge idle beside a full one after an origin's death (simulation, `medley`). It now serves as soon as it gets as many streams as the best node.

**What that fix broke.** A node that is origin and edge was never ready while its seeds were down, unless it had a sender (the scripts of clients-6, clients-15 and record-14 could not start).
Being ready and knowing the fleet are now two things. It is ready after 3 s, and says `unavailable` for what it lacks. If every seed's machine refuses the connection, none is running: it is ready at once, as a node without seeds is.

A drained origin stayed alive in gossip and answered no link, so every edge said `unavailable` for good (upkeep-3, ledger-2), and one that woke waited 2.5 s for it (ledger-5). A drained relay stayed a trunk (upkeep-8). A node now says in gossip that it is drained, and the tree takes it for absent.

**A node without a running seed** (fleet-4) cannot tell a fleet of one from a fleet that has yet to call it. Gossip takes seconds to call, but children dial a lost origin within 1.2 s. So for its first 2 s
it holds a request for a stream that it lacks, and a link from another process makes it say `unavailable` until gossip has caught up. Saying `unavailable` for those 2 s would have changed the first answer of every single node.

**Cost.** For about 6 s after an origin's death, a stream without a sender is `unavailable`. So it is for as long as a node has met no other and a seed is silent. A single node's first `not-live` takes up to 2 s.

**Behind a firewall that rejects connections,** a restarted node still took its seeds for stopped, and said `not-live`. That answer now [needs a majority of the voters](../answers-need-a-majority.md).
The schedule `restart-behind-firewall` in `internal/sim` fails without that.

**Tests.** `TestAnEdgeThatStartsOrWakesWaitsForAFarOrigin`, `TestAnEdgeThatLacksAnOriginCallsNoStreamNotLive`, `TestANodeWhoseSeedsAreDownServesAlone`, `TestANodeWithoutSeedsCallsNoLiveStreamNotLive`, `TestADrainedOriginIsNotWaitedFor`.
