# After a split, a recording showed the same time twice

State: fixed
Found by: a model tester, on real processes (ledger-15)

**How it showed.** Two zones, each with a sender and a packager on one prefix, were split for 15 s. The export and the replay showed those 15 s twice.

**Cause.** Overlaps were removed only inside one take.

**Fix.** Readers show a later take from its last keyframe before the earlier one's end, and cut the earlier one there. That cut is earlier by the sender's lead, as at a live change of sender. Without it, the real case still went back by 0.2 s. A take that lies within another is left out. No file changes. [That choice has since been replaced](overlapping-takes-hid-stored-time.md).

Takes also overlap after the clock has gone back, and both must then be shown. I first meant to tell that by a take's `order`, but that shows it only if the clock went back beyond the earlier take's start. So the writer now says it: a take whose folder has frames from its own future is `rewound`. A take of an earlier release has no such word, and is never cut, so a split that 0.8.0 has recorded still shows twice.

**Cost.** The plain playlists hold only whole files, so they lack up to a segment at the joint. If the clock goes back by under 10 s while the spool is new, the overlap is cut.

**Tests.** `TestTakesOfDifferentPackagersMakeOneTimeline`, `TestTakesAreShownWholeAfterTheClockHasGoneBack` and `TestWhatRelease080StoredOpensWholeAndCanBeAddedTo`.
