# A recording stops up to 4 s after its order

State: fixed
Found by: a model tester, in [the outside check](../outside-check-0.8.md#after-the-last-fixes)

**How it shows.** The API's reference said that a recording "stops up to 2 s late". With a keyframe every 2 s, the export went on for 3.06 s after `PUT /broadcasts/cup/recording` with `{"record": false}` had been answered. Nothing is lost, but the recording has more than the operator wanted.

**Cause.** `followOrder` in `internal/packager/orders.go` keeps each segment that begins in the stop's slot of 2 s, even if it begins after the stop. Here the stop came 0.2 s into a slot, and a keyframe 1.3 s into it. That keyframe's whole segment was kept.
By the code, the excess is up to 2 s plus a segment's length, and `stopTakes` ends the recording after 5 s. It depends on where the keyframes fall in the slots, so other runs pass.

**Fix.** The segments that are open at the stop are cut there, into files with `-until`. The reference says 2 s again. The stop is at the order's own time by the packager's clock, but no earlier than its arrival and no more than 1.5 s later.

**Cost.** A short stop now leaves a real pause, after which video begins at its next keyframe. Two packagers may cut a frame apart, and 0.8.0 then lists the pause as a hole in their union.

**Test.** `TestAHoleIsTimeOnAirAndWantedLessTheTimeStored`.
