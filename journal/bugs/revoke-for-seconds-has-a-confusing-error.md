# `revoke --for 30s` had a confusing error

State: fixed

Found by: a model tester

The command let through any length of a second or more. The node refused those under a minute, with "only a revocation can have a length". The command now refuses them itself, and the manual states the limit.

**Test.** `TestMistakesAreNamed` in `cmd/spillway`.
