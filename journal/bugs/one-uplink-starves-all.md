# One origin's bad uplink made the whole fleet unfed

Ids: tree-15

State: fixed

Found by: a model tester (tree)

**How it showed.** An origin's uplink narrowed, or lost its large packets. Every relay and edge was `unfed`, and another origin's broadcast was dark.

**Cause.** A node was fed only while it had all that was on offer. Beats got through, so chunks stayed on offer that nobody could fetch.

**Fix.** A stream that is on offer holds a node back only if another node gets it ([edge-lost-one-origin.md](edge-lost-one-origin.md)), or the node has no other stream. The edge in the origin's own process does not count, since it does not use that uplink.

**Cost.** Newcomers to the starved stream are seated before its last picture, or told `unavailable` if there is none.

**Test.** `TestOneOriginsBadUplinkDisturbsNoOtherStream`.
