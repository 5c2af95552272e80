# A frame comes just over 1 s late when a relay's uplink narrows

State: open

Found by: [the outside check](../outside-check.md)

**How it showed.** One of two relays for seven edges had its uplink narrowed to 5 Mbit/s. After 0.5 s it limited itself to one child, and two edges moved to the other relay.
A third left only after 1.4 s, because its chunks did not get through. Its viewer got one frame 1.05 s late, which breaks P6. That was seen once.

**Cause.** It was not traced further. The logs suggest that the relay kept the third edge, which lost time in waiting for repairs over the narrow link.

**Test.** `TestEdgesStayWithinASecondOfLiveWhenARelaysUplinkNarrows` in `treesim` is expected to fail. In each of 8 seeds, an edge ran 1.03 to 1.09 s behind.
