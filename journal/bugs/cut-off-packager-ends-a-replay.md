# A packager without a feed ends a live event's replay

Ids: packager-14 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

A packager was cut off for 40 s. Its replay got the end tag, at which players stop for good, and later grew again.

## The cause

It took the end of its own feed for the sender's.

## The fix

An end counts only if the tree has no doubt about the stream, then or for 8 s later on. A packager that has reached no origin since its start leaves the recordings of the last hour open.

## The cost

A replay stays open for as long as the sender's origin is in doubt. A player at a packager that is cut off waits there.

## The test

`TestAPackagerThatIsCutOffDoesNotEndALiveEventsReplay` in `internal/node`.
