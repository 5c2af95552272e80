# Second backups crowd onto 24 edges

State: fixed

Found by: the lab, in `scale/breadth` with 400,000 viewers, where 0.5% were clean. A model traced the run.

**How it showed.** Each of 24 edges backed up 14,000 to 22,000 viewers, and each of the other 56 under 6,000. Those 24 failed first when eight edges fell silent.

**Cause.** A zone's edges began their second backups at even steps round the other zones' edges, but every zone's first edge began at the same place. In that scenario each machine is a zone, so all 80 chose alike.
Every pact was also one between zones, with flags, appeals and a call to every zone. And a second backup waited 900 ms for any first one whose machine took connections, which a paused one's does.

**Fix.** All edges stand on one circle, each zone's at even steps and zones of one size in turn (`choice/circle.go`). An edge takes its backups from its followers, at home and abroad.
An edge whose zone has no other edge and no origin has no flags, appeals or calls to every zone. With an origin beside it, it keeps them, since a sender could then be cut off with it.
A second backup outwaits only a first one in the owner's zone.

An earlier patch counted each zone's steps from its own first edge. It mended zones of one size, and was not tried on others.

**Figures.** In the next run, with 340,000 viewers on 68 edges, the busiest backup had 1.28 times the mean.

**Cost.** A lone edge that is cut off with its viewers loses its stock players. Edges in small zones still back up more than those in a large one beside them, whose second backups must be abroad.

**Tests.** `TestBackupsAreSpreadEvenlyInEveryLayoutOfZones` tries 24 layouts. `TestAnEdgeThatIsAZoneByItselfCallsAsFewNodesAsInOneZone`, and the schedules `zones-of-one-edge` and `zones-of-one-edge-few`.
