# Two drains close together stopped the picture

Ids: fleet-5

State: fixed

Found by: a model tester (the fixes to feeds and seats)

**How it showed.** With two edges drained 0.3 to 1.2 s apart, Go viewers with sound had no picture for 3 to 5 s. It came with the fix in `drain-cuts-sound.md`, and was never released.

**Cause.** A draining edge begins no picture. It used to close such a session at once, and now keeps it for 5 s, for the sound. The client took no notice of a drain on its second session, so it held two that brought only sound.

**Fix.** `Viewer.spare` gives one of the two up, and the search begins again. That is the second, if it has shown no picture. Otherwise it is the first, once the pictures that only it brings have ended.
The player did not have the fault: it always looks at its newest session, and can hold three.

**Not taken.** Having the edge close the session at once would cut the sound of a viewer that has no other.

**Cost.** With several streams, a picture that had not changed over yet stands for 250 ms and a join. One of under 4 frames a second may be taken for ended, and then waits for its next keyframe.

**Tests.** The schedule `drain-two` in `sim`; `TestADrainingSuccessorIsKeptOnlyForAPictureThatItShows`, which alone covers several streams; `e2e/browser/drain.test.js` for the player.
Before 867c731, 7 seeds of 200 of `drain-two` still lost one group, as did 3 of 200 with a single drain. On a tree with that commit, none of 300 did. That it is the cure was not bisected.
