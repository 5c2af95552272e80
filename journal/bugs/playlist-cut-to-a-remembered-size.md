# A playlist is cut to a remembered size

Ids: packager-1 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

A disk that was unmounted for 5 s lost 25 of its 30 listed segments, with no alert. Restoring a copy padded the playlists with zeros, so that nothing could be read.

## The cause

The recorder began a new folder under the bare mount point. It then truncated whatever file had a playlist's name to the size that it remembered.

## The fix

A playlist is written only if its identity, size and time are those of the file that was last read. Otherwise the folder is read again. Segments that an older copy lacks are listed again if their files are there, and otherwise count as dropped.
Nothing is written to a directory that lacks the lock and is on another file system than the lock was.

## The cost

About ten more `stat` calls for each segment, and the last 1,800 entries of each live rendition in memory. Entries older than those are neither listed again nor counted. A new, empty disk needs a `.lock` file or a restart.
A bind mount from the same file system looks like a folder that was moved, so what is recorded while it is away is hidden, and counted as dropped.

## The test

`TestAnExportHasEveryConfirmedFrameWhateverTheDiskHasDone` and `TestARecorderStartsOnAReadOnlyDiskAndCatchesUp` in `internal/packager/recording`.
