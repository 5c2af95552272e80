# A recording loses frames uncounted if the sender changes or ends meanwhile

Ids: soak-5 of 872eb005
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

A packager was cut off or paused for 12 s, and the encoder reconnected or left in that time. The recording lacked about 300 frames, with no count, warning or alert.

## The cause

A loss was noticed only from a later frame of the same publication.

## The fix

The tree tells the packager when it gives up a publication whose end it has not had, and when it joins one late and not at its first chunk.
A takeover by another origin that the packager sees within 1.5 s does not count, since no viewer got more. A cut that heals within that time of such a takeover looks the same.
The tree says nothing of a stream that began and ended during a cut. So a recorder asks each origin every 5 s for the publications that have ended, and counts those whose epoch it never reached. That misses one whose stream has had another sender by then, or whose origin has stopped.

## The cost

The death of an origin whose stream nobody continues within 10 s now counts too. The packager cannot tell it from a cut.

## The test

`TestARecorderCountsWhatItMissesAtTheEndOrStartOfAPublication` and `TestATakeoverIsNoLossOfTheRecorders` in `internal/node`. `TestARecorderCountsAStreamThatCameAndWentDuringACut` is there too.
`TestARecorderCountsWhatItMissedInACutIfTheOriginStops` is expected to fail, both for a stream that came and went and for a takeover as the cut heals.

**Review.** A model reviewer who did not write the change read `TestARecorderCountsAStreamThatCameAndWentDuringACut`. It lost only its mark as an expected failure.

## Fixed in 0.8.0

The above describes 0.7.1. Each offer names the last position of the publications before it, and parents tell recorders how far the streams got that are off the air. The recorder compares both with what it has. The calls to the origins are gone. If every node that knew of a stream has restarted, nobody can tell of it. See [the decision](../recording-takes.md). It is shown by `TestARecorderCountsWhatItMissedInACutIfTheOriginStops`.
