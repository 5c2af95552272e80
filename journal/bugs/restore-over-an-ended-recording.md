# A backup that is copied over an ended recording hides its newer takes

Ids: spool-8 (what was left of it)
State: fixed
Found by: a test

## How it showed

A backup was copied into the folder of a stream whose last sender had left. That sender's take was then in no playlist, although its files were there, and nothing counted as dropped.

## The cause

The copy overwrites the playlists, which were the only list of the segments. The packager mended them from its memory, and only when it next wrote to them. It forgot the segments an hour after the sender left, and at a restart.

## The fix

Segments whose files are newer than a playlist's end now belong to the recording. The one reader that replays, exports, retention and the writer share looks for them whenever it meets a playlist that the writer has not left so. It makes their entries from the files, and the writer stores those before it adds another. The format is unchanged.

With real processes, f187c207 exported 7 s of 21 s after such a copy, and this code all 21 s. It also exported the same frames from f187c207's folder before and after the copy.

## What was tried

- A second list on disk was not built. A backup overwrites it too unless its name changes at every segment, which would make files vanish under `cp` and `rsync`. It would not help older recordings either.
- Searching every playlist when one had changed failed a test: a live playlist took in the backup's files, whose timeline lay ahead.
- Taking in a single file after a live playlist failed seed 29 of the test of power cuts. The file that a crash had left was listed, and frames from before it then came again. Such a file is now left alone, so a crash is handled as before.

## The cost

Opening a recording lists its folder. The hidden files are read whole, unless the packager remembers them, and the stream's replay and writer wait for that.
A file does not hold everything that its entry did. `ahead` is estimated from the file's time, and only if it is positive. `late` is found again only for pauses that make a segment over 4 s long, so a replay can freeze for a layer's shorter pause.

## What remains

- Files from before a playlist's end are not taken in, since retention or `rm` may be about to delete them. So a later recording that is copied over an earlier one hides it.
- A backup of a live stream that lacks just one segment looks like a crash, and hides that segment.

## The tests

`TestABackupThatIsCopiedInAfterTheLastSenderLosesNoTake`, and those of `unlisted_test.go` in `internal/packager/recording`. The last two there show what remains, and are expected to fail.

**Review.** A model reviewer who did not write the change checked `TestABackupThatIsCopiedInAfterTheLastSenderLosesNoTake`. It lost only its mark as an expected failure, so it must now pass.

## Fixed in 0.8.0

The above describes 0.7.1. A recording is now the union of its folder's journals, playlists and whole files, so no copy hides anything. See [the decision](../recording-takes.md). It is shown by `TestALaterRecordingThatIsCopiedOverAnEarlierOneHidesNoTake` and `TestABackupOfALiveStreamThatLacksOneSegmentHidesNone`, in `copies_test.go`.
