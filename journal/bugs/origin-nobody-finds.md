# An origin that nobody could find took senders

Ids: tree-7, field-4, core-5

State: fixed

Found by: a model tester (tree, field, core)

**How it showed.** An origin came back at another address, or came back after a replacement had taken its name. It was ready and took a sender, whom nobody saw.

**Cause.** Children dial one address for each name, and gossip changes that only once the old one is dead. A conflict was only logged, and an origin that had never had a child was ready.

**Fix.** An origin is not ready, and takes no sender, until its first child has come, if gossip shows any node that should. Nor is one without a child while some node has its name down for another address.
The holder of the name has children, so a newcomer does not disturb it. `status` names the conflict.

**Not taken.** Dialling both addresses. Only the nodes that have swapped lists with the newcomer know the second one.

**Cost.** An origin takes senders a fraction of a second later after its start, and some seconds later at a new address after a crash. If no child can reach it, it waits 15 s.

Children have since learnt to dial both addresses, and the rule on names has gone (two-origins-with-one-name.md).

**Test.** `twins_test.go` in `internal/node`.
