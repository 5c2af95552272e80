# Retention sets a replay's numbers back to 0

Ids: packager-7 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

Once the own segments of a layer had expired, 40 of the 52 that stood in for it changed their numbers.

## The cause

The empty playlist was removed, and with it the count of what had expired.

## The fix

It stays until the whole recording has gone.

## The cost

A stored playlist may have no entry.

## The test

`TestALayerKeepsItsNumbersWhenItsOwnSegmentsHaveExpired` in `internal/packager/recording`.
