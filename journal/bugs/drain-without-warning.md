# `drain` did not warn of every loss

Ids: operator-4, operator-10, tools-5, tools-9

State: fixed

Found by: a model tester (operator, tools)

**How it showed.** There was no warning for a sender that was just taking over, for edges whose `--max-mbit` had no room, just after another drain, or for a node of cb59949, which gives no sender a state.

**Cause.** Only senders on air and seats were counted, in a view that could be half a second old.

**Fix.** Any sender counts, unless another origin has one of its stream that is on air or standing by. An edge's room is the least of its seats, its stated link and what it has measured. The risks are gathered anew, and say if the node does not answer.

**Cost.** Each drain surveys the fleet. Room is an estimate, and counts the movers' seats, which a client without a ticket does not get.

**Test.** `TestDrainRisks` in `ops/status`, and `node/drain_test.go`.
