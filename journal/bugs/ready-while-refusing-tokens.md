# A node that accepts no token looks ready, or dead

State: fixed

Found by: model testers of the operator's tools and of the runbook (state-14, state-25, night-5)

**How it showed.** `up --state-dir` wrote its state file while every door refused every token. A Kubernetes update replaced three good doors with three that refused all tokens, since each passed its probe.
Such a node also refused its scrapes, so `SpillwayNodeDown` fired in place of `SpillwayRevocationStoreBad`.

**Cause.** Only the front door's own `/readyz` asked whether the node knows who is revoked. The admin listener ignored that for readiness, and obeyed it for the one metric that reports it.

**Fix.** A door or packager with no other role is `unfed` while it accepts no token. Every node's `/readyz` gives `refuses_tokens`, and `up` waits for that to end.
A well-signed scrape that is not known to be revoked gets `spillway_state` and `spillway_revocation_store_bad` meanwhile. All metrics would have told a revoked holder more than `/readyz` tells anybody.

Origins, relays and edges stay `ready`, since they serve the clients of other doors. Voters that are started one after another, each once the last is ready, would otherwise wait for ever.

**Cost.** `up --state-dir` is ready about 3 s later.

**Test.** `TestADoorThatAcceptsNoTokenIsNotReadyAndSaysWhyToAScrape` and `TestAFleetHasStartedOnlyOnceItAcceptsTokens`.
