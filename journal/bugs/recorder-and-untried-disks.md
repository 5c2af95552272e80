# A live copy, a read-only start and a hanging disk

Ids: tools-5; the others have none, and were in f187c207
State: fixed
Found by: a model tester, on recordings and HLS, for the copy; a model that read the code, for the others

## How it showed

`export` wrote nothing from a `tar` of a live directory. A packager did not start on a read-only disk, so it served no live HLS either. A request for a replay waited for ever on a disk that hung.

## The cause

A copy's playlists can be newer than its list of files. Every error at the start was taken for a wrong setting. Reads had no deadline.

## The fix

`export` leaves out the files that such a copy can lack, and says so. A recorder starts on a faulty disk, raises the alert and keeps trying. A read is given up after 8 s.

## The cost

A file that is missing at the end of a recording, or anywhere in one that retention has shortened, is a message and no longer an error. A replay of such a copy still lists it, and gives 404 for it.

## The test

`TestACopyOfALiveFolderIsExportedAsFarAsItsFilesGo` and `TestARecorderStartsOnAReadOnlyDiskAndCatchesUp` in `internal/packager/recording`. `TestARequestGivesUpOnADiskThatHangs` in `internal/packager`.
