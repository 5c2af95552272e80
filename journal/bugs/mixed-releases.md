# Nodes of two releases worked together

Ids: operator-2, tools-2, access-5

State: fixed

Found by: a model tester (operator, tools)

**How it showed.** A revoked token for `cam1` took over `game` through an old door. A new fleet merged with the old at a reused address, and sent senders to origins that it could not feed from.

**Cause.** Calls had gained a holder without a new protocol version, and an origin took no holder for a public one. Gossip had no version at all.

**Fix.** The calls' version is raised, and an origin refuses a sender without a holder. A member states the versions of its calls and links, and gossip ignores one that differs, with a warning that names both.

Two fleets of one protocol and one secret can still merge at a reused address. That was read from the code and not run; the manual says to give a rehearsal its own secret.

**Cost.** An upgrade across protocols needs a second fleet, and neither's `status` lists the other.

**Test.** `TestAnotherProtocolIsRefusedByName` in `control/rpc`, `TestAnOriginTakesNoSenderWithoutAHolder` in `control/frontdoor`, `TestANodeOfAnotherProtocolIsNoMember` in `control/fleet`.

**A second look.** A later test from outside put a node of b88c99b in a new node's `--join`. The old fleet, which checks no protocol, listed the new nodes and sent viewers to them. It does skip a member that it cannot read, so a member now describes itself in a JSON array. A gossip label was not taken: it drops the call unread, so nobody could name both versions. The old nodes' gossip library still probes the new ones, so the two fleets' nodes need different names. `TestAReleaseThatStatesNoProtocolCannotListThisOneAndIsNamed`.

**Since then.** Nodes state a range of versions, and [adjacent releases share a fleet](../adjacent-releases.md). The array and its test are gone.
