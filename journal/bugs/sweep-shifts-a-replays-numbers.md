# A replay has other numbers while retention rewrites it

Ids: feed-6 of 872eb005
State: fixed
Found by: a model tester, on clients and connectors

## How it showed

For up to 40 ms in most sweeps, a playlist's sequence numbers were 5 or 6 too high.

## The cause

The five playlists were replaced one by one while requests read them.

## The fix

The shared reader returns the recording from before the sweep until all five are replaced.

## The cost

None.

## The test

`TestAReplayKeepsItsNumbersAtEveryStepOfASweep` in `internal/packager/recording`.
