# A node that had been upgraded was still called old

State: fixed

Found by: `upgrade-timed-revocation`, in 1 seed of 100

**How it showed.** A revocation with a length was refused 6 s after the last node's upgrade, with the advice to upgrade that node.

**Cause.** The node that was asked had missed the gossip of that restart, and still had the old version in its member list.

**Fix.** Before it refuses, a node swaps member lists with the one that it takes for old, and looks again.

**Test.** That schedule, with seed 2.

The refusal, its fix and its schedule went in 0.8.1, with the support for nodes of 0.7.1.
