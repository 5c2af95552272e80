# Usage can read lower than before while an origin is out of reach

State: partly fixed
Found by: a model tester, in [the outside check](../outside-check-0.8.md)

**How it shows.** Usage is said only to rise. In a split, each side lacks what the other has counted since, so one node answers less than another has. While the only origin is down, an edge answered 2% fewer bytes than before. An origin that came back empty while the other was away answered 200 with no usage at all.

Every such answer named the missing nodes in `unreached`, and the figures were whole again afterwards. A back end that subtracts two readings without looking at that field can bill a negative amount.

**Fix.** A reading was only on the disk of the node that gave it. That node now has the keepers that answer copy and save it first. A later reading is therefore as high if it reaches any of them.

A node that had not met the fleet also gave such readings without naming anybody, which is [fixed](answers-call-themselves-whole.md).

**What is left.** A reading that reaches none of them can be lower: on the other side of a split, or while they are all down. Only a refusal could prevent that. To answer 503 while a keeper is unreached would leave a fleet with a dead origin without any reading, and two keepers have no majority.

**Tests.** `TestUsageThatHasBeenReadOutlastsTheNodeThatGaveIt` in `internal/node`. `TestUsageDoesNotFallAcrossASplit` is expected to fail.
