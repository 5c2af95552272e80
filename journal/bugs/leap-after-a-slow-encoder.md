# A takeover from a slow encoder froze browsers

Ids: player-4

State: fixed

Found by: a model tester (the player)

**How it showed.** An encoder ran at 0.8 of real time for 25 s, and was replaced. Chromium's picture stood for 6 s while frames arrived.

**Cause.** An origin dates a position no later than a timeline that runs in real time can have reached it, in case the word lay in a socket. The next publication began as far past the last position as that date was old,
so the timestamps leapt by all that the encoder had lost, with no silence to match.

**Fix.** If children have lately told of the last frame, and even its earliest date is over 0.5 s later than that, the new timeline goes on from there.

**Tries that failed.** Believing that date also just after the origin's own pause lost the timeline the whole pause (`TestTimelineKeepsTimeThroughAPauseOfEveryOrigin`).

**Cost.** The timeline stays behind real time. If no child has had a frame for 10 s, the next publication still leaps.

**Tests.** `TestATakeoverFromASlowEncoderLeapsNoFurtherThanItsGap` in `treesim`, seen to fail. In the case that first showed it the page stood for 0.7 s at a replacement, and 1.9 s for a standby, in one run each.
