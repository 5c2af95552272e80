# Streams that ended together stayed listed

Ids: cascade-2 of f187c207

State: fixed

Found by: a model tester of the tree

**How it showed.** 300 senders hung up within 0.4 s, and up to 38 streams were still listed 20 s later.

**Cause.** An origin tidied its directory as if every child had every change.

**Fix.** It keeps an end until each child has acknowledged it, as a relay does.

**Cost.** A silent child holds those entries until it is dropped.

**Tests.** `TestStreamsThatEndTogetherAllLeaveTheLists` in `sim/treesim`.
