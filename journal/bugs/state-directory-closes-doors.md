# The first state directory closed every running door

Ids: tools-1, tools-2 of f187c207

State: fixed

Found by: a model tester (tools)

**How it showed.** With one voter dead, one new edge with `--state-dir` made all doors say `unavailable` for good. Adding the flag by a rolling restart froze all viewers for 7 to 8 s.

**Cause.** No node caught up while no member had a state directory. So all of them were in doubt at once when the first appeared.

**Fix.** A node counts as caught up once it has seen that too few voters have a directory to confirm a change, and has heard of no list.

**Cost.** None. Nodes of the previous release still close, so upgrade first and add the flag afterwards.

**Test.** The schedule `revocations-turned-on` in `sim`.
