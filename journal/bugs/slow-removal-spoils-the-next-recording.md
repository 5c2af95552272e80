# Removing a live stream's folder spoils what is recorded afterwards

Ids: tools-3 and tools-4 of f187c207
State: fixed
Found by: a model tester, on the operator's tools

**How it showed.** After an `rm -rf` that took 5 s, the later recording of 10 of 20 streams could be neither replayed nor exported. After a slow `mv` to another disk, 300 pictures of each stream were in neither folder.

**Cause.** The new recording shared an initialisation section that `rm` had listed but not yet reached. The recorder remembered that it had written that file and the index, and never looked again.

**Fix.** Each segment makes sure of both.

**What cannot be fixed here.** `mv` to another disk copies the files that it has listed, and then deletes all that it finds. To the packager that is the same as `rm`, which it must obey. The manual now says to rename the folder first.
While `rm` is at work, the new playlist can list old segments that `rm` then deletes. `export` leaves those out and says so.

**Cost.** Up to six more calls of `stat` for each segment.

**Test.** `TestWhatIsRecordedAfterASlowRemovalIsWhole` in `internal/packager/recording`, over 200 orders of removal. Restoring only the segment's own section failed its seed 7, since the index needs them all.
