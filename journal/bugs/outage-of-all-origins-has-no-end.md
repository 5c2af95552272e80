# An outage of all origins was reported as a takeover

Ids: trace-5 of 872eb005

State: fixed

Found by: a model tester of the core

**How it showed.** Three origins and the sender died. Two origins and the sender came back after 25 s, and the receiver got `stream.takeover` with no end.

**Cause.** An end that no origin had seen was added only if all origins answered.

**Fix.** An edge's word that the others are dead also counts, as it does for any other end.

**Cost.** None.

**Test.** `TestAnOutageThatNoOriginSawEndsTheStreamOnceAnEdgeRulesOutTheOthers`.
