# `revoke` names a node that was drained while a voter was down

Ids: desk-8 of bee984ae

State: fixed

Found by: a model tester of the operator's tools

**How it shows.** A voter is down while an edge is drained and retired. For a week afterwards, `revoke` lists that edge among the nodes that it did not reach. The revocation holds everywhere.

**Cause.** A voter strikes a node off [its roll](forgotten-node-not-named.md) only when it sees the drain itself.

**Fix.** The roll is a [replica](../replica.md), which the keepers read from each other. A node that drains tells them so itself, with the number of its run.
So old word of a drain cannot strike off a node that has since restarted, which was why gossip could not pass drains on. A run whose clock is behind learns that from a keeper's reply, and takes a higher number.

**Tests.** The schedule `revocations-missed-drain`, which was an expected failure, and `TestWordOfADrainDoesNotStrikeOffALaterProcess`.
