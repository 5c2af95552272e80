# Two origins with one name both took senders, and edges got only one's streams

Ids: ledger-3

State: fixed

Found by: a model tester (the fixes)

**How it showed.** Two halves of a fleet each had an origin of the same name, and were then joined. Each edge lacked one origin's streams, and said `not-live`.

**Cause.** Gossip, the tree and calls kept one node for each name. The guard against a clash held back only an origin that had no child.

**Fix.** A node's identity is its alias: its name and a hash of its link address. Gossip lists nodes by that, so it spreads both like any other members, and the tree keeps a parent for each.
In a view the first of a name keeps it, and the others go by their aliases, to which they answer calls. So doors use the seats of two edges with one name too, and look for a session at each.
An absent member gives way to a live one of its name, as a node that has moved, unless it has answered a probe while both were listed. The guard, and the calls that looked for twins, are gone.
The find's 6 viewers then all had both streams.

**Tries that failed.** The first fix only found the clash, and said `unavailable`. Having the loser step back or rename itself was not built: it would lose its stock senders.

**Cost.** Gossip names are 9 bytes longer, and so is each origin in a relay's beats. Two edges with one name share one entry among the loads, so doors spread viewers worse, and one does not see the other's silence as a sign of a split.
`origin=`, `edge=` and `drain` reach whichever has the name at that node. A node that crashes and is back with another `--link` has an old self for the seconds that gossip takes to give that up.

**Tests.** `twins_test.go` in `internal/node`. Its first three tests failed without the fix.
