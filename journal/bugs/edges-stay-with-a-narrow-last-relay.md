# Edges stay with their last relay while its link is too narrow

State: open

Ids: core-6 of 46529776

Found by: a model tester, on real processes

**How it shows.** One of two relays is killed. The other's link then narrows to 1.5 Mbit/s, where its three edges need 2. All 18 viewers freeze again and again for 12 to 17 s, for up to 4.3 s at a time, although the origins are idle and in reach. That showed in 3 runs of 3, and not while the other relay lived. With a stream of 3.8 Mbit/s the worst gap was 1.7 s. The machine was shared and overloaded, and its host stole up to 4%.

**Cause.** `fallBack` in `internal/cascade/upstream` dials the origins only if the relay's beats fail. An edge that is `stuck` looks only for another relay. So it waits until the relay finds its link full, and by reading, that needs a sample of 30 chunks, which a thin stream gives only at keyframes.

**Not tried.** Letting an edge that is stuck, and has no fit standby, dial the origins. All of a large fleet's edges could then do so at once, so that needs a bound.

**Test.** `TestEdgesSoonLeaveTheirLastRelayIfItsLinkIsTooNarrowForAThinStream` in `internal/sim/treesim` is expected to fail.
