# A backup that is copied into a live folder mixes the takes

Ids: desk-5
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

A packager recorded on a new disk, and the old disk's backup was copied in. The export then held a freeze of 42 s, or had 513 pictures twice and out of order.

## The cause

Both recordings counted their takes from 1. The packager gave new numbers only to the segments of a playlist that had been replaced, and took the other playlists' numbers for the backup's.

## The fix

When a playlist with unknown segments turns up in a folder that is in use, the takes of all playlists are numbered again together.

## The cost

The playlists are rewritten at such a restore. If the packager is killed in the middle of that, their numbers can still disagree.

## The test

`TestABackupThatIsCopiedIntoALiveFolderKeepsEveryTakeApartAndInOrder` in `internal/packager/recording`.
