# Retention waits behind a full disk

Ids: packager-3 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

An event filled the disk. With `--record-for 1m`, all its segments were still there 95 s later, and the next event was not recorded.

## The cause

A sweep waited in the stream's queue behind the write that kept failing. It also deleted nothing until it had written shorter playlists, and skipped folders without an index.

## The fix

A sweep goes before the queue's jobs, and looks at every folder. If the playlists find no room, the expired files go first. Segments that have waited for longer than `--record-for` are dropped and counted.

## The cost

On a full disk, a player may get 404 for a segment that has just expired.

## The test

`TestRetentionFreesAFullDisk` in `internal/packager/recording`.
