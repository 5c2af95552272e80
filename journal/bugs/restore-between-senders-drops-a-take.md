# A backup that is copied in between two senders drops the latest take

Ids: spool-8
State: fixed
Found by: a model tester, on recent fixes

## How it showed

A sender was recorded on a new disk and left. The old disk's backup was copied in, and another sender came. The first sender's take was then in no playlist, and nothing counted as dropped. If it had an extra layer, the export had it out of order and without sound.

## The cause

The recorder forgot a stream's recent segments when its sender left. It needs them to list a take again, and to notice that a playlist is another recording's.

## The fix

The recorder keeps them for an hour after the stream's end, and the next sender's writer takes them over. Retention removes from them what it deletes, but lists nothing again in an ended recording, since a restore may be under way.

## The cost

The entries of up to an hour of each rendition stay in memory. [A copy that no sender follows](restore-over-an-ended-recording.md) needed another fix.

## The test

`TestABackupThatIsCopiedInBetweenTwoSendersLosesNoTake` in `internal/packager/recording`.
