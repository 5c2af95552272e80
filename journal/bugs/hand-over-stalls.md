# A viewer stood for seconds in being handed over

Ids: none; N20 of f187c207

State: partly fixed

Found by: full-core-or-link.md

**How it showed.** In 5 of 400 seeds of `even-out-learnt`, a viewer that a full edge handed to another stood for over half a second. In the two that we read it was 1.5 and 2.4 s. No promise broke.

**Cause.** The news rides on frames, so a viewer that was skipping a group heard it only as its session ended. And one that was leaving still waited for the full path like any surplus viewer, and gave up a group that no other edge could begin.

**Fix.** A viewer is handed over only just after it has been sent a frame, and from then on it does not wait as surplus.

**Cost.** Others wait a little longer in its place.

**Open.** About one seed in 300 (4 of some 1,350) still misses the half second. In the seven that we read the gap was 0.5 to 1.05 s. With no loss on any link, none of 400 seeds fails.
A lost packet costs its repair; and a leaving viewer's frames wait up to 0.4 s for a layer that trails, in case that has the keyframe.

With keyframes forced in pairs, a leaving viewer still gave up a group in 1 seed of 200, where it did in 2 of 30 without the fix. That schedule was not kept, since it tells the two apart too seldom.

**Test.** None fails for certain without the fix. `TestKnownIssues/a-hand-over-stalls` is expected to fail.

**One more cause, fixed.** A moved viewer lost the first packet of its keyframe. The edge waited 0.25 s for the report that showed this, and then 150 ms for a second report, although the viewer had asked twice.
A moved viewer's second request now has the start sent again at once. Seed 3 of `even-out-learnt` failed without that.
