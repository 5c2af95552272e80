# A replay steps back at another packager

Ids: packager-9 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

When the cache changed to a packager that had begun 20 s earlier, ffmpeg got 540 to 600 pictures again.

## The cause

Each packager numbers its own recording from 0, and a playlist's address did not say whose it was.

## The fix

The index names its packager in the addresses, and any other answers 404.

## The cost

A stock player must load the source again when its packager dies, even if both recordings are the same.

## The test

`TestPackagersAtOneAddressReplayTheFullestRecordingAndDoNotMixTheirs` in `internal/node`.
