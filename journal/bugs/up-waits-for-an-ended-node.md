# `up` waited for a node that had ended

Ids: none

State: fixed

Found by: a model tester (a lead)

**How it showed.** `spillway up --seats=-1` printed the edges' refusal, and then waited instead of ending.

**Cause.** Each node in turn was awaited until it knew of all that had been started, for up to 2 minutes. Only its own end was noticed.

**Fix.** The end of any node ends the wait, and negative seats are refused before anything starts.

**Cost.** None.

**Tests.** `TestAFleetDoesNotWaitForANodeThatHasEnded` in `ops/launch`, seen to fail without the fix; `TestMistakesAreNamed`.
