# The Varnish rules refuse a Bearer token

Ids: leads-18 of f187c207
State: fixed
Found by: a model tester, on earlier testers' leads

## How it showed

A good token in `Authorization` got 401.

## The cause

The rules removed the header.

## The fix

They first move its token into the query.

## The cost

Such a token appears in the cache's log of addresses.

## The test

`TestTheCacheTakesABearerTokenAndServesReplaysWithoutAnOrigin` in `e2e/hls`.
