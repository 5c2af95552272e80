# A far zone slowed every takeover

Ids: cascade-9 of f187c207

State: fixed

Found by: a model tester (cascade)

**How it showed.** With an idle zone a round trip of 560 ms away, viewers beside the origins froze for 2.4 s and 1.5 s, where it was 0.8 s and 0.3 s.

**Cause.** An election waited for round trips to the farthest child, although no origin lay beyond it.

**Fix.** If every origin's zone has a child in touch, only the children in those zones count.

**Cost.** None. A fleet whose nodes have no `--zone` gains nothing.

**Tests.** `TestAFarZoneWithoutAnOriginSlowsNoTakeover`.
