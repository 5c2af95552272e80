# After a split, one take hid what another had stored

State: fixed

Found by: a model tester of new fixes, on real processes (takes-1, takes-3, takes-4 and takes-6)

**How it showed.** Two zones each had a sender and a packager on one prefix, and were split.

- The standby's packager was down for 22 s, and the primary's encoder restarted meanwhile. The export lost 20 s of the primary that an earlier export had had.
- The primary's packager was down for 12 s. The export had a hole there, although the other packager had stored that time.
- The standby had `trail=12s`, and nothing else failed. The export lacked 12 s of the primary, and named no hole.
- A packager came back in the split and began at an old cached keyframe. It took the other side's newer frames for a clock that had gone back, so the rest of the split was shown twice.

**Cause.** [The first fix](split-is-recorded-twice.md) compared only the takes' starts and ends. It cut the earlier take at the later one's last keyframe, even across a hole, and then by that one's whole lead. The sign of a clock that has gone back was measured from a segment's position, however old the segment was.

**Fix.** Takes that overlap are shown in turns, by the pictures that each has (`joints.go`). One is shown until it has no more, and then the one that has the next soonest. Its lead comes off its own footage, so a take that cannot outlast its lead is never chosen. Sound fills the time for which none has pictures. A hole counts only where no other take is shown.
A clock has gone back only if the folder has frames from beyond the present.

A take can now be in several parts. The stronger model showed three faults of retention, which the first fix had too. It deleted hidden segments that came to light once the take before had gone. It removed a take's journal while that had young hidden files, which were then adopted as a take of their own. And a take whose first journals had gone made the next look like one after a clock's step.

| Option | Verdict |
|---|---|
| Never reach back across a hole | It mends only the first case |
| Skip no lead, so that nothing is lost | A standby that really is 12 s late would repeat 12 s |
| Prefer the primary whenever it has pictures | Each further change costs a lead, and journals do not say which sender that is |
| **Stay with a take until it has no more** | Chosen |

**Cost.** A change to a sender with a trail skips that trail, as a live takeover does. So a standby fills no hole that is shorter than its trail, and that hole stays listed. A hole in the sound alone is not filled. A take that outlasts another by under 0.5 s is not shown, since it replaced 2.3 s of the primary for a few frames on real processes.

**Tests.** `TestOverlappingTakesFillEachOthersHoles`, `TestALaterTakesLeadComesOffThatTake`, `TestSoundGoesOnWhereNoTakeHasPictures` and `TestAnotherSidesNewerFramesAreNoSignOfAClockThatHasGoneBack`.
