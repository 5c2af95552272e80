# No standby took over from an origin whose media did not get out

Ids: tree-16
State: fixed
Found by: a model tester (tree)

**How it showed.** The primary's origin had a narrow uplink, or lost its larger packets. Viewers had 0 to 66 frames of 600, and the standby stayed off.

**Cause.** Children reported the stream as delivering by the lease in the beats, which are small and got through.

**Fix.** A child that has lacked offered chunks for 1.3 s is starved until it has been level for a second, and says so to the origins and to its own children. The stream is then vacant, and the bid makes the primary stop.
A sender that lost the stream so displaces nobody for 30 s, doubling up to 8 minutes.

**Tries that failed.** Starving ended at once on being level, but a skip to the latest group does that for a moment. Then edges that fell back on the origin reported delivery, since they had been level with their starved relay.

**Cost.** Each try of a primary that is still starved costs viewers some seconds. One that has recovered stays off until its wait is over, unless the standby fails.

**Test.** `TestAStandbyTakesOverFromAnOriginWhoseMediaDoesNotGetOut` in `treesim`.
