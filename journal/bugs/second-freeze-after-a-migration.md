# Viewers who migrate to a busy edge during a surge freeze a second time

State: fixed

Found by: `tidewater` with 4,250 viewers

**How it showed.** 164, 151 and 9 viewers froze for over 1 s apart from their failover, in three runs. With 0f49a61 none did.
In the record of a smaller imitation, most of those that we read had migrated. Their video played for 0.1 to 1 s, and then froze until the next keyframe.

**Cause.** All of a dead edge's sessions arrive at once, with their keyframe and their new backups, and make the shard overdue. The newest viewers then wait as surplus, and those are the migrated ones.
An edge would otherwise share the delay among all (`Decision.Recovering`), but not while over a quarter of its viewers were new, as in a surge.

**Fix.** The delay is also shared while over 5% of the viewers have failed over in the last 10 s (`totals.mayShareDelay`).
The first form counted only the last 2 s. With it, 34, 8, 0 and 0 viewers froze in four runs of 4,250. Those freezes began 3 to 4 s after the kill, when the migrated viewers had risen to their highest layers.

**Test.** `TestViewersWhoFailOverInASurgeShareTheDelay`. It also checks that a crowd of newcomers still delays no earlier viewer.
