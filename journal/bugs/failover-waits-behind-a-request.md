# A failover waits behind an earlier keyframe request

Ids: N9 of f187c207

State: open

Found by: the design of [migration](../migration.md)

**How it shows.** If the sender was asked for a keyframe in the 2 s before an edge dies, that edge's viewers wait up to 2.25 s longer for video.

**Cause.** They need a keyframe, and P3 allows no second request so soon. Joiners now ask only once a group is 10 s old, which makes it rarer. Where keyframes are up to 2 s apart, [all other requests are rationed](../rationed-keyframes.md).
A request that falls due after a busy edge has failed [is saved](../waits-in-a-failover.md).

**Test.** `TestKnownIssues/a-failover-waits-behind-a-joiners-request`.
