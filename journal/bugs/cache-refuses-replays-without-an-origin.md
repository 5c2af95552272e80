# The Varnish rules refuse replays while no origin runs

Ids: packager-17 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

The cache answered 503 for a recording that both packagers served.

## The cause

It probed `/readyz`, which needs a fed edge.

## The fix

It probes `/hls/readyz`, which does not.

## The cost

Nodes must be upgraded before the rules. A live request may first go to an unfed packager, and then to the other.

## The test

`TestTheCacheTakesABearerTokenAndServesReplaysWithoutAnOrigin` in `e2e/hls`.
