# Half a second at a sender's start or end can be missing without a hole

State: open
Found by: a model tester, on real processes

**How it showed.** A packager was stopped or paused 0.4 s before its stream's sender left. Its export lacked those 12 pictures, and listed no hole. Five packagers under random kills and pauses were compared with a sixth, twice for 100 s. This was the only loss that went unreported, and no reported hole was false.

**Cause.** When one publication replaces another, up to `InFlight` of the old one reaches no viewer. The recorder allows that at both ends of every take, since the tree does not say whether a publication was replaced or had ended.

**What would fix it.** The tree would have to name the last position that the origin passed on, and not the last that it had. That was not tried.

**Tests.** `TestASendersLastMomentsAreAHoleIfThePackagerWasDown` is expected to fail.
