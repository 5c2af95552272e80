# A restarted edge's first viewers get no backups

State: fixed

Found by: a model tester of hand-overs

The find is heir-1. With backups a round trip of 60 ms away, the first three stock viewers had none, and went dark at their edge's death.

**Cause.** An answer waited one round trip for the edge's first calls, which take four.

**Fix.** It waits for four of the longest. Three were tried first, and were too few at 100 ms. **Cost.** Up to 0.36 s more for a stock client that comes just as the list of edges changes.

**Test.** The schedule `outlive-a-join-at-a-new-edge`.
