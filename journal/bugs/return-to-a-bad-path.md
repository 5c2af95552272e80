# An edge went back to a relay with a bad path every 3 s

Ids: core-4

State: fixed

Found by: a model tester (core)

**How it showed.** The path from the preferred relay lost large packets, or narrowed. The edge stalled seven times in 30 s, though the other relay's path was perfect.

**Cause.** A standby is sent only beats, which got through, so it looked fit again. On a narrow path a trickle of chunks also kept the edge from counting as stuck.

**Fix.** A node that has been behind its relay for a second, or leaves it for a queue, does not return to it for 30 s, and twice as long each time, up to 8 minutes.

**Tried.** Holding any silence soon after a return against the relay kept edges from one that had only restarted (`TestBothParentsDie`).

**Cost.** Each try still stalls the edge for about a second, and a path that has healed is used later.

**Test.** `TestAnEdgeSeldomReturnsToARelayWithABadPath`.
