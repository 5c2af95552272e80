# Half a second at a sender's start or end can be missing without a hole

State: fixed
Found by: a model tester, on real processes

**How it showed.** A packager was stopped or paused 0.4 s before its stream's sender left. Its export lacked those 12 pictures, and listed no hole. Five packagers under random kills and pauses were compared with a sixth, twice for 100 s. This was the only loss that went unreported, and no reported hole was false.

**Cause.** When one publication replaces another, up to `InFlight` of the old one reaches no viewer. The recorder allows that at both ends of every take, since the tree does not say whether a publication was replaced or had ended.

**Fix.** Only a packager that saw the change may allow that. One that was not running, or whose tree gave the publication up without word of its end, or that first heard of a publication over 1.5 s after its start, counts every frame that the origin had.
I had thought that the tree must name the last position which the origin passed on. It need not: not knowing is a hole.

**Cost.** If a sender is replaced while the packager is away, a hole of under 0.5 s can name frames that no viewer got either. The recording does lack them.

**Tests.** `TestASendersLastMomentsAreAHoleIfThePackagerWasDown`, which was an expected failure, and `TestAMomentAtATakesEndsIsAHoleUnlessThePackagerSawTheChange`. One case of `TestARecorderThatStartsAgainStoresAndCountsWhatItMissed` said that a sender had reached 10 s, although its last frame lay at 9.8 s. It now names that frame. The fix was not tried on real processes.

**Review.** A model reviewer who did not write the change checked that case. The fixture sends five frames a second and stops before 10 s, and the tree reports a frame's own position, so 9.8 s is what it would say. The old value now rightly makes a hole, which the test for 10.3 s covers. It is as strict.
