# The first entry of a take changes after it was listed

Ids: feed-1 of 872eb005
State: fixed
Found by: a model tester, on clients and connectors

## How it showed

With ffmpeg, the Opus playlist gave a new take's first number to another file 30 to 70 ms later.

## The cause

AAC begins 21 ms before the sender, and is stored last. That moved the point from which silence fills the audio. A second video layer could do the same.

## The fix

AAC does not count for that point, and a take is listed only once all its first segments are due.

## The cost

A new take appears in a replay after 6 s, where it took about 2.

## The test

`TestASegmentThatBeginsFirstAndIsStoredLastChangesNoEntry` in `internal/packager/recording`.
