# Usage can read lower than before while an origin is out of reach

State: open
Found by: a model tester, in [the outside check](../outside-check-0.8.md)

**How it shows.** Usage is said only to rise. In a split, each side lacks what the other has counted since, so one node answers less than another has. While the only origin is down, an edge answered 2% fewer bytes than before. An origin that came back empty while the other was away answered 200 with no usage at all.

Every such answer named the missing nodes in `unreached`, and the figures were whole again afterwards. A back end that subtracts two readings without looking at that field can bill a negative amount.

**Options, not tried.** Answer 503 while a node that keeps the ledger is unreached. That would leave a fleet with a dead origin without any reading.

**Test.** It has none in the repository.
