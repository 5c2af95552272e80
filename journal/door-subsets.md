# A subset of the edges for each door

**Problem.** Every door could call every edge. A door may always have one offer under way at an edge, so the credits' limit weakened as doors multiplied, and each pair kept a connection.

| Option | Verdict |
|---|---|
| A door knows only its subset | Not built. One door that gets the whole crowd would say `full` beside empty edges, and so would one whose subset is behind a cut |
| Subsets by a hash of the two names | Not built. With 50 doors and 333 edges, about one edge in 120 would be in none, and the others in one to ten |
| **Overlapping runs of the zone's edges, as a preference** | Chosen. All edges are in the same number of subsets, give or take one. A door compares four edges of its own with one from outside, which must be emptier by 3% of its seats |

A zone of up to 32 edges has no subsets, so small fleets are as they were. An audience's home edges count as inside. An edge that is silent, full or queued ranks below any outside edge with room, so no refusal depends on the subsets.

The figures are from the model in `internal/control/placement`: 20,000 viewers in 20 s on 200 edges of 500 seats, with hints up to a second old, and one run of each.

| | Most doors that called one edge | Viewers of the busiest edge, where the mean is 100 |
|---|---|---|
| 50 doors, without subsets | 50 | 115 |
| 50 doors, with them | 8 | 105 |
| The whole crowd at one of the 50 | 1 | 116 |

I had expected a less even spread. It is more even, probably because a door hears from its few edges at first hand more often.

Requests about a session still go from any door to the edge that has it. Loads travel as a sample of edges, and as [totals for each zone](zone-totals.md).

## A cold start of 1,000 nodes

A real fleet of 782 nodes once failed to form in 60 s, on machines that were full for the first 15 s. In the simulation, where gossip takes no processor time, 120, 400 and 1,000 nodes form in 4.5, 4.7 and 7.5 s. So the protocol is not the limit, and its cost is the suspect.
At 400 nodes, a sixth of all processor time went to parsing every member's description again in every exchange of lists. With that, and two smaller wastes, removed, the run took 42 s of a core in place of 51 (one run each). Most of the rest is memberlist encoding and compressing its lists.
With totals for each zone, one run of 1,000 nodes formed in 7.0 s, and took 0.22 s of a core for each node. Half of that was the exchange of lists.
