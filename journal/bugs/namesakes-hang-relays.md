# Two relays of one name hang the others

Ids: night-1 of f187c207
State: fixed
Found by: a model tester (the manual and the runbook)

`Trunks` counted namesakes twice in its list and once in its set, and never ended. It now goes by identity, with bounded rounds. A loop that stands for 10 s fails `/healthz`, and stopping takes 28 s at most. No cost is known.
Tests: `TestRelaysOfOneNameAreEachATrunk` and `internal/node/liveness_test.go`.
