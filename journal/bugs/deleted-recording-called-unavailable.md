# A deleted recording is called unavailable once a packager has left

Ids: near-3 of bcebadf8
State: fixed
Found by: a model tester, on recent fixes

## How it showed

Two packagers had deleted a recording under `--record-for`, and its replay got 404. When one was stopped, the other answered 503. That began with d83e1e65.

## The cause

A packager remembered for a week who else had recorded a broadcast, whatever had become of the recording.

## The fix

Packagers tell each other their `--record-for`, and remember a recording for no longer. They also forget it when its packager answers that it has nothing of the broadcast.

## The cost

A packager that leaves before anybody has asked for a deleted recording is still believed to have it. That lasts until `--record-for` has passed since the packagers dropped the ended stream, and for a week at most.

## The test

`TestADeletedRecordingStaysDeniedOnceItsPackagerHasLeft` in `internal/node`.
