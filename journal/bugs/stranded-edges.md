# Of the edges that lost all relays, only eight for each origin were fed

Ids: K31

State: fixed

Found by: trunks.md

**How it showed.** The others stayed `unfed` for as long as the fault lasted, though they reached the origins.

**Cause.** A fixed limit keeps a crowd of edges from taking an origin down.

**Fix.** Once edges have waited for 5 s, the origin takes one more every 300 ms while no child suffers and its tree works for under half of the time. Above four fifths it lets the newest go, down to eight.

**Tried.** A higher fixed limit, of 48. It left edges unfed beside an idle origin, and did not protect a busy one.

**Cost.** Up to half of the origin's core, and more for some seconds if its streams grow. Its link is guarded as before. Edges for which it has no time stay `unfed`, which is true, and their viewers move.

**Tests.** `TestOriginsTakeMoreEdgesOneByOne`, `TestOriginsTakeNoMoreEdgesThanHalfACoreFeeds` and `TestACrowdOfEdgesThatLoseEveryRelayIsFed`. They model the origin's work; it was not tried with so many real edges.
