# An edge that had lost only the origin that mattered kept its viewers, dark

Ids: tree-1, record-1, gates-5; N83 of f187c207

State: partly fixed

Found by: a model tester (tree, record)

**How it showed.** One link between three machines was cut. The edge stayed `ready`, and its viewers had no frame for the 20 s of the cut.

**Cause.** Any origin that answered made an edge fed, also an idle one. A stream that no parent offered held nothing back, lest an origin's death move every viewer.

**Fix.** Nodes say which streams reach viewers through them, and parents pass that down (`tree/served.go`). An edge is unfed by as much as it is behind a node that gets more streams.
The gap was then 1.5 to 1.7 s.

**Dropped on paper.** Being unfed for any stream that another edge gets: two edges that each lack the other's stream would both give up, and then both come back. Comparing the numbers of streams leaves the best edge always fed.

**Cost.** An edge that lacked one stream sent away the viewers of all, until cut-darkens-other-streams.md. Beats carry one more item for each stream, ten times a second.

**A fleet cut in two.** That word must come by a shared origin or relay. When two zones, or the two nodes of a fleet, are cut from each other, one side receives exactly what it would if the other had died.
Its viewers stayed dark, and newcomers heard `not-live`. No rule at the nodes tells the two apart, but one answer suits both (`tree/split.go`). If an origin and edges fall silent together, an edge says `unavailable` for
what it lacks, and stops the heartbeats of viewers who get nothing from it. They ask other doors, and keep their sessions if none has the stream. The gap in two zones was then 2.9 and 3.1 s.
A machine that refuses connections shows that the origin has only stopped, which ends the doubt.

Only small fleets hear every edge's load all the time. Counting any lapse after a calm took a fleet of 120 for split when one origin died, so there an eighth must lapse, or a whole zone. Gossip's losses and other edges' word fill the gaps.

**Three cuts** could keep the word from an edge that reached only an idle origin, since a node told its parents only of what it got itself. It now also passes up what it has heard of a stream that it lacks.
`TestRandomPartialFaults` failed at 4 of 2,000 seeds, all with such cuts, and then at none.

**Cost of these.** When a machine that is origin and edge, or a whole zone, goes silent without stopping its nodes, streams without a sender are `unavailable` rather than `not-live` until it is back, for up to an hour.
Their viewers ask the doors about once a second meanwhile, which the alert on refusals counts.

**A firewall that rejects** looked like stopped nodes, so viewers behind it stayed dark and newcomers heard `not-live`. Ignoring refusals failed the schedule `side-stops`: every crash of a node that is origin and edge would
end `not-live` for an hour. But a process that ends also closes its open connections, which a firewall cannot do. So each node keeps an idle one, a tether, to every origin and to eight edges (`rpc/tether.go`).
A refusal counts only if there is no tether or the peer has closed it; a reset or a timeout does not. Origins' calls about rivals and lost senders follow the same rule.
With nftables rejecting by ICMP and by reset, the gap was 2.8 and 2.7 s, newcomers 40 s later played within 0.2 s, and `not-live` was back after a heal and a crash.

Cost: a TLS handshake for each tether every 2 minutes, and an attempt a second at a lost node. A machine that is back from a power cut without its node no longer ends the doubt. Nor does a crash whose close is lost for good, as in a long cut.
A cut in a node's first second, before it has tethers, is judged as before unless a neighbour knows better.

**An edge that started behind the cut** never listed the other side, since gossip passes on only the living. Each exchange of member lists now names the origins that may have senders (`fleet/parted.go`).
A node that has never met one of them says `unavailable`, and asks again every second. Cost: a node that starts within a minute of an origin's silent death says that for the rest of the minute.

**A viewer with only some of its streams** stayed for 30 s, lest it be sent round edges that have seats but lack the stream too. That wait now ends once no other edge has a seat: the next one that is free is news.

Viewers still stay where no edge gets more streams than theirs, or only the one in the origin's own process does.

## Why no fix is possible

**A session with streams on both sides** gets only one side's. A session is one connection to one edge, and an edge has only what its links bring. No edge has both, so no placement, wait or refusal gives the viewer more:
moving trades one stream for the other. A client could hold a session on each side, as two single-stream viewers do, but a stock WHEP client cannot, and ours would need a new kind of viewer.

**A node that restarts behind a cut with no other node on its side** has nobody's word. If its seeds are silent it says `unavailable`. If a firewall refuses them, it sees just what the first node of a fleet sees,
which must serve alone and say `not-live`.

**Tests.** `TestViewersLeaveAnEdgeThatHasLostOnlyTheirOrigin`, `TestViewersLeaveAZoneThatIsCutFromTheirOrigin`, `TestViewersLeaveAPartOfAZone`, `TestAnEdgeThatStartsInASplitFleetLearnsOfItFromAnother`,
`TestViewersLeaveAnEdgeThatReachesOnlyAnIdleOrigin` and `TestRandomPartialFaults` in `treesim`; the simulation's schedules `split` and `side-stops`.
`split-rejects`, `split-rejects-late` and `split-restart`, of each of which 5 seeds of 5 failed without their fixes; `TestAViewerWithSomeOfItsStreamsIsHandedOverAsSoonAsASeatComesFree` in `edge`.
Expected to fail: `TestASessionWithStreamsOnBothSidesOfACutGetsThemAll`. The lone node behind a firewall has since been [fixed](../answers-need-a-majority.md), as `lone-restart-rejects` in `sim` shows.
What the fix broke is in shutdown-taken-for-a-split.md, split-outlasts-its-signs.md, waiters-drift-in-a-split.md and next-stream-never-found.md.

## A node that hung and was then killed never counted as stopped (gates-5)

The idle connection that tells a stop from a firewall was closed and made anew every 2 minutes, and a node that hangs takes no new one. The old one now stays until the new one is up. The schedule `side-hangs-and-stops` shows it.
