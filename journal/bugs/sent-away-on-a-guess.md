# An origin closed healthy senders when its children changed

Ids: tree-10, K13, K14, tools-1
State: fixed
Found by: a model tester (tree, tools); epochs.md, keeping-order.md

**How it showed.** The only relay died and the edges were far; or all edges died at once; or two drained nodes were stopped together. The origin closed its sender, and a stock encoder was lost.
An origin that lost its only edge did the opposite, and kept its sender unseen.

**Cause.** An origin cannot tell its children's death from a cut, and had one answer to both: to close the session. A goodbye counted as a loss.

**Fix.** It stops its RTCP. Our senders then look for another origin while they go on sending, and other encoders notice nothing. That is harmless, so it is also done after losing an only edge.
A goodbye is no sign of a cut. A session that an origin has had before it stood still cannot displace the sender's later one.

That left encoders which ignore RTCP: one was closed if every child stayed dead for 10 s, and one stayed unseen at an origin that had lost its only edge to a cut.
The links cannot tell those apart, but the other origins can: a sender gains by leaving only if one of them has children. An origin without children now calls them every second (`node/rivals.go`),
and closes such a sender after 10 s in which one has children or is silent.

**Dropped on paper.** Asking gossip whether any edge is alive: with few nodes left to confirm a death, it takes longer than the 10 s.

**Cost.** A stock sender at an origin that really is cut off is closed after 10 s, where it was 1.25 s. ffmpeg is never closed.

**Limit.** If every other origin's machine goes silent together with every relay and edge, the origin receives exactly what it would behind a cut, and closes the sender. Nobody could have watched it.

**Tests.** `TestAnOriginKeepsASenderWhileItsChildrenAreAway`, `TestASenderLeavesAnOriginThatHasLostItsOnlyEdge`, `TestAStockSenderOutlastsALongAbsenceOfEveryEdge` and `TestAStockSenderIsClosedByAnOriginThatHasLostItsOnlyEdge` in `treesim`;
`TestChildrenThatSayGoodbyeTogetherAreNoSignOfACut` in `cascade/tree`; `TestAnOriginLearnsWhetherASenderWouldBeSeenAtAnother` in `node`.
