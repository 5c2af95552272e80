# A zone that fails over across a long, lossy link runs over 1 s behind live

Ids: N70 of f187c207

State: partly fixed

Found by: `faults/far-zones`

**How it showed.** With zones 300 ms apart and 1% loss, the relays of one lost their parents. Among 300 viewers, P6 was broken 262 times, and frames were up to 1.7 s late.

**Cause.** The zone was already 0.5 s behind while it waited for a repair. Noticing the failure and asking another zone added 0.55 s. The backlog then lost packets too.

**Fixed at 300 ms,** by [a reserve link, forward error correction and asking the reserve early](../far-zones.md). Edges stay within about 0.75 s of live.

**Open at 600 ms.** The one-way delay, 175 ms to notice and one round trip already make 1.08 s. Only a second feed that always flows would help, and that costs each edge a copy of its streams across the long link. It was not built.

**Test.** `TestAFailoverAcrossALongLossyLinkStaysWithinASecondOfLive` passes. `TestAFailoverAcross600MillisecondsStaysWithinASecondOfLive` is expected to fail.
