# An earlier timeline is not recorded

Ids: packager-2 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

After a restart of the fleet with a clock that was 60 s earlier, the audio was recorded and none of 603 pictures. No metric changed.

## The cause

The first segment of any rendition marked the publication as known. The others were then compared with the old publication's end, and passed over as duplicates, which counted as stored.

## The fix

The stored end is kept for each publication and rendition. A segment that is passed over, and is no duplicate, counts as dropped.

## The cost

None.

## The test

`TestAnExportHasEveryConfirmedFrameWhateverTheDiskHasDone` in `internal/packager/recording`.
