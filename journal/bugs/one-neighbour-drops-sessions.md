# A zone's only other edge drops sessions that would fit it 2 s later

State: partly fixed

`scale/lost-machines` has two edges in each zone. When one with about 920 viewers lost power, the other took over 300, passed 400 on to the other zone, and dropped 220 of our own clients as
`queued: the edge's path is booked`. They asked again, and were all seated at that same edge. Their gap was up to 2.9 s, which keeps P5 but misses the threshold of 2.5 s.

Before backups passed sessions on, 479 were dropped and the gap was 3.7 s. In namespaces, with no delay between the zones, none was dropped. Why these 220 were not passed on was not traced.
[The runs](../lost-machines.md) need real machines.

**Test.** `TestKnownIssues/one-neighbour-drops-sessions` has one zone of two edges. About 20 of its 90 viewers ask again, and are then seated at the edge that dropped them.
