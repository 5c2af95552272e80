# A zone that fails over across a long, lossy link runs over 1 s behind live

State: partly fixed

Found by: `faults/far-zones`

**How it showed.** With zones 300 ms apart and 1% loss, the relays of one lost their parents. Among 300 viewers, P6 was broken 262 times, and frames were up to 1.7 s late. The other promises that the run tested were kept, also when a whole zone was lost.

**Cause.** The zone is already 0.5 s behind while it waits for a repair. Noticing the failure and asking another zone adds 0.55 s. The backlog then loses packets too, and is too large to be asked for twice.

**Fixed so far.** [A reserve link](../far-zones.md) spares the dial. In `treesim`, edges whose relays die now stay within 0.76 s of live if the links lose nothing. With 1% loss they are 1.1 to 1.7 s behind in the first 4 s, and within 0.9 s after that.
The last figure comes from a change that was made after the lab's run.

**What might help.** Forward error correction on long links, or skipping to the next keyframe, which trades lateness for a longer freeze. Neither was built.

**Test.** `TestAFailoverAcrossALongLossyLinkStaysWithinASecondOfLive` is expected to fail. `TestAFarZoneLosesItsRelays` and `TestAnEdgeThatFeedsFromAfarFindsTheSendersZone` cover the rest.
