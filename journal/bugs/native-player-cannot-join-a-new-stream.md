# Chromium's own player cannot join a new stream

Ids: wire-4
State: fixed
Found by: a model tester, on clients and connectors

## How it showed

All 12 joins in a stream's first 4 s failed with `DEMUXER_ERROR_COULD_NOT_PARSE`, and none of 84 later ones.

## The cause

That player evidently gives up on a live playlist with fewer than three whole segments.

## The fix

Its index names playlists that wait until all renditions have three. The index itself comes as soon as before, and no other player waits.

## The cost

That player begins about 6 s after the stream.

## The test

`TestChromiumsOwnPlayerGetsThreeWholeSegmentsOfANewStream` in `internal/packager`.
