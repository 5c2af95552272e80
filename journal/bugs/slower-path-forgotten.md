# A path that had become seconds slower was taken for live after half a minute

Ids: mark-6

State: fixed

Found by: a model tester (a lead)

**How it showed.** A primary that came back over a path 3 s slower was reported to step viewers back by 2.5 s. At an origin in virtual time, frames that were 2.3 s old were dated as new from 19 s after the change.
It was not run on real programs.

**Cause.** The quickest sender report is remembered for 15 to 30 s. After that the queue passed for the path, and the silence with which it began for a stopped clock. The frames then counted as live, and the primary displaced its standby.
Only a standby with the same bytes showed the trail.

**Fix.** When the quickest report is forgotten with a rise of over a second that the frames show too, the origin keeps that rise, and dates frames by it until a report is quicker again. A step of the wall clock alone does not count, since the frames are on time.
A sender that is over 2.5 s late in this way displaces no other. It may take a vacant stream, and skips what was shown.

**Tries that failed.** Leaving such frames stale for good was dropped on paper: a stream with no other sender would stay dark.

**Cost.** A sender whose clocks both stood still for over 2.5 s, as in a suspended machine, looks the same. Until its wall clock is set or it connects anew, it takes no stream back from a standby, and its takeovers skip that long.
Without sender reports nothing changes.

**Tests.** `TestFramesOverAPathThatHasBecomeSlowerForGoodKeepTheirAge` in `origin` and `TestAPrimaryThatIsBackOverAFarSlowerPathWaitsUntilItsStandbyFails` in `treesim`, each seen to fail. `TestAStepOfTheSendersWallClockIsNoSlowerPath` holds the other history.

## Rare reports hid it (mark-6)

With a report every 5 s, as from ffmpeg, the silence had passed for a stopped clock before any report showed the queue. On real programs such a primary displaced its standby in 3 runs of 4, and viewers saw 3 s again.
A queue in the first report after a skipped silence now counts as a slower path, up to that silence's length. Until that report the frames pass for live, for less than the 6 s that it takes to displace a sender.
`TestAPathThatHasBecomeSlowerIsKnownByTheNextOfRareReports` in `origin` fails without it.
