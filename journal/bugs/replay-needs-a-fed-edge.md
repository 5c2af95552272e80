# The player opens no replay without an edge and an origin

Ids: wire-8
State: fixed
Found by: a model tester, on clients and connectors

## How it showed

After the event the origin was stopped. The packager served the replay, but the player called recordings unavailable.

## The cause

The player learns the packagers from the list of streams, which a door refuses while no fed edge answers.

## The fix

With `only=hls` a door gives the packagers alone, which it knows by itself.

## The cost

None.

## The test

"a replay opens while no edge answers" in `e2e/browser/replay.test.js`.

**Review.** A model reviewer who did not write the change read the change to the test of the fuller recording. Its mock now also matches the new query, and its checks are the same.
