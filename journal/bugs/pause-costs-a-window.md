# A pause of 1.1 s at the origin stopped the picture for 3.4 s

Ids: media-9
State: fixed
Found by: a model tester (media)

**How it showed.** The origin stood still for 1.1 s under a sender that makes keyframes only when asked.

**Cause.** It discarded the backlog, which broke the chain, and then asked nothing for 2.25 s, in case the sender had moved to an origin that was asking.

**Fix.** Once the backlog is discarded, only a sender that has stayed is heard at all. No other origin can have asked it if the pause was under a window, since each waits that long first.
So the origin asks 400 ms after waking, by when the reports that lay in its socket no longer count.

**Cost.** None. A pause of over 2.25 s still costs a window more.

**Tests.** `TestAShortPauseOfTheOriginCostsNoWindow` in `treesim`, and `TestASenderThatHasStayedIsAskedSoonAfterAShortPause` in `origin`.
