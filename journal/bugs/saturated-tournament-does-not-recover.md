# A fleet with 2,000 streams does not recover from saturated cores

State: open

Found by: the scenario `tournament`

**How it showed.** Two of three runs at full size collapsed, on 32 cores that all nodes shared with the audience. In the third, an edge's first viewer of a stream waited 1,282 ms, where 1 s is the aim.

**Cause.** The collapses were not traced. [The journal](../tournament.md#at-full-size) has the likely cause, and what is left to try.

**Test.** Only the scenario. Virtual time does not count the work on the tree's reports, nor waits for locks. [A crowd of senders](senders-crowd-stalls-origins.md) has a test in which senders lose their sessions at a busy origin.
