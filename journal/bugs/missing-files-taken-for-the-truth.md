# A recording that lacks files is served or exported as if it were whole

Ids: soak-7 and soak-8 of 872eb005
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

A packager that went on from a backup of a live folder listed 12 segments that were 404 for good. `export` wrote a file without sound from a copy without `opus.m3u8`. A packager whose disk was unmounted said that it had no recording.

## The cause

Only `export` knew that a live copy's playlists are newer than its files. A file that was not found was taken for one that had never existed.

## The fix

The reader leaves out the last entries of a run whose files are missing, and the recorder counts them as dropped when it goes on. They stay in the stored playlists, and are played if their files come back.
`export` fails if the index names a playlist that is missing. While the disk is away, requests get `unavailable`.

## The cost

A replay's numbers change once if such files come back while it is watched.

## The test

`TestAReplayOfARestoredCopyListsOnlyTheFilesThatItHas`, `TestAMissingPlaylistIsNamed` and `TestARecordingWhoseDiskIsAwayIsNotCalledEmpty` in `internal/packager/recording`.
