# The cache shares one viewer's refusal

Ids: packager-10 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

One viewer sent 28 kB of headers, and another got 431 for most of its playlists.

## The cause

The Varnish rules kept every refusal for 0.5 s, under the key that all viewers share.

## The fix

They keep only the refusals that follow from the address. Nor do they share the error when a healthy server drops a connection.

## The cost

Each malformed request reaches a packager.

## The test

`TestACacheKeepsThePackagersLoadFlat` in `e2e/hls`.
