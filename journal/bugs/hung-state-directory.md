# Nothing warned of a state directory that hung

Ids: leads-13 of f187c207

State: fixed

Found by: a model tester (leads)

**How it showed.** Writes hung at two of three voters. Nothing could be revoked, and no warning or metric said so. The command also counted too few nodes as obeying.

**Cause.** Only a write that had returned could be a problem. Webhooks had the same fault. One reply stood both for obeying and for storing.

**Fix.** `statefile.Health` reports a write that has taken 5 s, for both files. Obeying and storing are two calls.

**Cost.** Two calls to each node for a change.

**Test.** `TestAWriteThatHangsIsAProblemUntilItReturns` in `base/statefile`.
