# A cache offers the lesser of two recordings

Ids: web-6 of f187c207, the server's side
State: fixed
Found by: a model tester, on the pages

## How it showed

With two recorders, of which one had been down, a replay had only the last 18 s of 83 and lacked a stream.

## The cause

A packager spoke only of its own recording, and did not say how long that was. Behind one address a player cannot even choose a packager.

## The fix

The list of recordings gives their lengths. Packagers with one `--hls-url` ask each other, list the streams of all, and redirect the index to the one with the most.

## The cost

A list reads the broadcast's playlists. A list or an index waits up to 1 s for a packager that does not answer, and then goes without it.

## The test

`TestPackagersAtOneAddressReplayTheFullestRecordingAndDoNotMixTheirs` in `internal/node`.
