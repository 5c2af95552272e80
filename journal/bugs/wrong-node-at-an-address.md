# A node was taken for the one that had its address before

Ids: tree-8, tree-5, operator-27

State: fixed

Found by: a model tester (tree, operator)

**How it showed.** An origin at a former relay's address was taken for that relay, and edges missed every other origin's streams. A node with a new name was linked to twice, and took one child's death for two.

**Cause.** A link never said whom it was meant for, and a parent that answered was never forgotten.

**Fix.** `Hello` names the node and the tier that the child has dialled, and a parent refuses any other. A parent that is no longer listed counts as absent.

**Cost.** Children are refused there every few seconds, until they have forgotten the old node.

**Tests.** `TestAnOriginAtARelaysAddressIsNotTakenForIt`, `TestTheSurvivorOfTwoCarriesOnUnderANewName`, `TestRandomPartialFaults`.
