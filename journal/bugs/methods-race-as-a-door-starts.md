# A starting door could crash on the map of its methods

State: fixed

Found by: the race detector, in a model tester's run of real nodes under faults

**How it showed.** A starting door's survey called its own node, and so read `Endpoint.handlers`, while the admin service still wrote it. Go ends a process that it catches at that. No run provoked it, but it may be the crash that was [seen once](seen-once.md).

**Cause.** The endpoint asked that all methods be registered before any is called, and nothing held a node to that.

**Fix.** The methods are in a `sync.Map`. It cost nothing that we could notice.

**Test.** `TestMethodsAreRegisteredWhileOthersAreCalled` in `control/rpc`.
