# A folder with several takes that is copied back loses what came meanwhile

Ids: roll-6 of 813800dd
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

A live folder was moved away, and copied back 8 s later. 240 pictures whose files were there were not listed again.

## The cause

The recording in between had begun at take 1, and a playlist takes no lower number than its last.

## The fix

A segment that is listed again gets its take by the same rule as a new one.

## The cost

None.

## The test

`TestAFolderWithSeveralTakesThatIsCopiedBackKeepsWhatCameMeanwhile` in `internal/packager/recording`.
