# An export excuses missing files before a change of sender

Ids: desk-6
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

An ended recording lacked its first sender's last files. `export` succeeded, with a warning that blamed a live copy. f187c207 failed, as it should.

## The cause

A packager may go on from a live copy that lacks its last files. So missing files were excused at the end of every run of segments.

## The fix

The packager notes in its next entry how many it has gone on without. In the middle of an ended playlist, only those are excused.

## The cost

None.

## The test

`TestAnEndedRecordingMayLackFilesInItsMiddleOnlyIfItWentOnWithoutThem` in `internal/packager/recording`.
