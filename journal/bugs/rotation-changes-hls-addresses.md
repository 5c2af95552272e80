# A rotation of the secret stops stock HLS players

Ids: packager-6 and state-24 of f187c207
State: fixed
Found by: model testers, on recordings and HLS, and on stored state

## How it showed

At step 2 of a rotation, hls.js stopped with "media sequence mismatch".

## The cause

Segments that were listed already got new signatures, and so new addresses.

## The fix

The index names the signing key in its playlists' addresses. A public packager, whose viewers outlast step 3, also remembers removed keys. A signature in the query would have changed the documented addresses, and the last release could not serve it.

## The cost

A public packager that is restarted after step 3 has forgotten the old key, and players from before step 2 must then start again.

## The test

`TestAPlaylistKeepsItsAddressesThroughARotationOfTheSecret` in `internal/node`.
