# Viewers who migrate to a busy edge during a surge freeze a second time

State: open

Found by: `tidewater` with 4,250 viewers

**How it showed.** 164, 151 and 9 viewers froze for over 1 s apart from their failover, in three runs. With 0f49a61 none did.
In the record of a smaller imitation, most of those that we read had migrated. Their video played for 0.1 to 1 s, and then stood until the next keyframe.

**Cause,** inferred from that record and the code. All of a dead edge's sessions arrive at once, with their keyframe and their new backups, and make the shard overdue. The newest viewers then wait as surplus, and those are the migrated ones.
An edge would otherwise share the delay among all (`Decision.Recovering`), but not while over a quarter of its viewers are new, as in a surge.

**Tried.** [A patch](../share-a-failovers-delay.patch) shares the delay also while over 5% of the viewers have just failed over. With it 2, 1 and 0 viewers froze, and 99.95, 96.6 (void) and 100% were clean. The last run met every threshold.
Those runs were on a faster host and did not alternate with the others, so they do not prove it. The patch has no test yet, and the simulation has not run on it.
