# An edge seated a viewer although it could not fetch one of its streams

Ids: cascade-15 of f187c207

State: fixed

Found by: a model tester of the tree

**How it showed.** With 11 streams and one edge cut from one origin, a viewer of two streams was seated there with one, and got no reason.

**Cause.** A fetch that timed out was ignored, and a new subscription counts as lacking only after 2 s.

**Fix.** After the fetch, the edge refuses as partial if another node has the stream. It also tries to fetch a stream that it has lost from its directory and is in doubt about.

**Cost.** Such an offer waits 1 s at that edge. So may the first offer for an ended stream while an origin is silent.

**Tests.** `TestAViewerIsSeatedWhereAllItsStreamsCanBeFetched` in `internal/node`.
