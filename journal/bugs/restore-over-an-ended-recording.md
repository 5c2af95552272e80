# A backup that is copied over an ended recording hides its newer takes

Ids: spool-8 (what is left of it)
State: open
Found by: a test

## How it showed

A backup was copied into the folder of a stream whose last sender had left. That sender's take was then in no playlist, although its files were there, and nothing counted as dropped.

## The cause

The copy overwrites the playlists, which are the only list of the segments on disk. The packager mends them from its memory, and only when it next writes to them. It may have forgotten the segments an hour after the sender left, and does so at a restart.

## The fix

[The recorder now remembers an ended stream for its next sender](restore-between-senders-drops-a-take.md). The rest needs a list on disk that no copy overwrites, which was not tried.

## The cost

None.

## The test

`TestABackupThatIsCopiedInAfterTheLastSenderLosesNoTake` in `internal/packager/recording` is expected to fail.
