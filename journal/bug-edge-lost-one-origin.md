# An edge that had lost only the origin that mattered kept its viewers, dark

Ids: tree-1, record-1

State: partly fixed

Found by: a model tester (tree, record)

**How it showed.** One link between three machines was cut. The edge stayed `ready`, and its viewers had no frame for the 20 s of the cut.

**Cause.** Any origin that answered made an edge fed, also an idle one. A stream that no parent offered held nothing back, lest an origin's death move every viewer.

**Fix.** Nodes say which streams reach viewers through them, and parents pass that down (`tree/served.go`). An edge is unfed by as much as it is behind a node that gets more streams.
The gap was then 1.5 to 1.7 s.

**Dropped on paper.** Being unfed for any stream that another edge gets: two edges that each lack the other's stream would both give up, and then both come back. Comparing the numbers of streams leaves the best edge always fed.

**Cost.** An edge that lacked one stream sent away the viewers of all, until bug-cut-darkens-other-streams.md. Beats carry one more item for each stream, ten times a second.

**A fleet cut in two.** That word must come by a shared origin or relay. When two zones, or the two nodes of a fleet, are cut from each other, one side receives exactly what it would if the other had died.
Its viewers stayed dark, and newcomers heard `not-live`. No rule at the nodes tells the two apart, but one answer suits both (`tree/split.go`). If an origin and edges fall silent together, an edge says `unavailable` for
what it lacks, and stops the heartbeats of viewers who get nothing from it. They ask other doors, and keep their sessions if none has the stream. The gap in two zones was then 2.9 and 3.1 s.
A machine that refuses connections shows that the origin has only stopped, which ends the doubt.

Only small fleets hear every edge's load all the time. Counting any lapse after a calm took a fleet of 120 for split when one origin died, so there an eighth must lapse, or a whole zone. Gossip's losses and other edges' word fill the gaps.

**Three cuts** could keep the word from an edge that reached only an idle origin, since a node told its parents only of what it got itself. It now also passes up what it has heard of a stream that it lacks.
`TestRandomPartialFaults` failed at 4 of 2,000 seeds, all with such cuts, and then at none.

**Cost of these.** When a machine that is origin and edge, or a whole zone, goes silent without stopping its nodes, streams without a sender are `unavailable` rather than `not-live` until it is back, for up to an hour.
Their viewers ask the doors about once a second meanwhile, which the alert on refusals counts.

**What is left.** A firewall that rejects connections looks like stopped nodes, so viewers behind it stay dark and newcomers hear `not-live`. Ignoring refusals would mend that, but then every crash of a node that is origin and edge
would end `not-live` for an hour, and set its streams' viewers asking. That is far commoner, and failed the schedule `side-stops` when tried.

An edge that starts after the cut, with no other edge on its side, has never heard of the rest. A session with streams on both sides stays, since no edge has them all.
Viewers also stay where no edge gets more streams than theirs, or only the one in the origin's own process does.

**Tests.** `TestViewersLeaveAnEdgeThatHasLostOnlyTheirOrigin`, `TestViewersLeaveAZoneThatIsCutFromTheirOrigin`, `TestViewersLeaveAPartOfAZone`, `TestAnEdgeThatStartsInASplitFleetLearnsOfItFromAnother`,
`TestViewersLeaveAnEdgeThatReachesOnlyAnIdleOrigin` and `TestRandomPartialFaults` in `treesim`; the simulation's schedules `split` and `side-stops`.
Expected to fail: `TestViewersLeaveAZoneBehindAFirewallThatRejects`, `TestAnEdgeThatStartsAloneBehindACutCallsNoLiveStreamNotLive` and `TestASessionWithStreamsOnBothSidesOfACutGetsThemAll`.
What the fix broke is in bug-shutdown-taken-for-a-split.md, bug-split-outlasts-its-signs.md, bug-waiters-drift-in-a-split.md and bug-next-stream-never-found.md.
