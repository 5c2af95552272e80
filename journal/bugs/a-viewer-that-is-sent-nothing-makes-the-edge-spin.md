# A viewer that is sent nothing makes its edge spin

Ids: none
State: fixed
Found by: the project's CI (`TestSoundAloneIsHeard`, once it ran in virtual time)

## How it showed

The test never ended in virtual time: a shard served its viewers once a nanosecond. In real time it had passed, since it was over within a
fraction of a second and checks no pace.

## The cause

A viewer with no audio line moved to an edge while its stream was sound alone. Its demand was zero, and `ladder.follow` divided by it.
The NaN went into the controller's totals, and from there into the time between ticks, which became hugely negative for every viewer
of the edge. The controller's moving means keep a NaN for good.

## The fix

A demand is scaled only if it is above what fits, so never by a division by zero. It costs nothing.

## The test

`TestAViewerThatIsSentNothingDoesNotUpsetTheOthersPace` in `internal/edge`.
