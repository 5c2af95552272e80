# A frame came just over 1 s late when a relay's uplink narrowed

Ids: N74 of f187c207

State: fixed

Found by: [the outside check](../outside-check.md)

**How it showed.** One of two relays for seven edges had its uplink narrowed to 5 Mbit/s. After 0.5 s it limited itself to one child, and two edges moved to the other relay.
A third left only after 1.4 s, because its chunks did not get through. Its viewer got one frame 1.05 s late, which breaks P6. That was seen once.

**Cause.** An edge left a relay whose chunks did not get through only after a whole second, so the frame that it lacked was bound to be over 1 s late.
The relay could not be relied on to shed it sooner, since it doubts an overflow for 1.5 s if its link has just carried that load.

**Fix.** An edge leaves after 500 ms and two round trips if its standby is fit, and has not lately failed it. It still waits a second if its own pause or socket may be the cause.

**A try that failed.** With the link's present round trip, which includes the full link's queue, about 1 seed in 12 still failed. The wait now goes by the least round trip.

**Cost.** An outage of chunks that lasts from 0.5 to 1 s now moves an edge, which keeps off that relay for 30 s. Other edges may then try the narrow relay because it feeds few, and each falls behind in turn before it leaves.

**Test.** `TestEdgesStayWithinASecondOfLiveWhenARelaysUplinkNarrows` in `treesim` failed in every seed. It now also draws the rate, the queue and the round trip, and 240 seeds of 240 pass. The outside check was not run again.
