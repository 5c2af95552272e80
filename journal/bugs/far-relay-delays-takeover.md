# One far relay made every takeover late

Ids: core-10
State: fixed
Found by: a model tester (core)

**How it showed.** A relay without edges was 500 ms from the origins. Takeovers took 4.1 s for a sender that must be asked, and up to 3.6 s with keyframes every 2 s, for viewers beside the origins.

**Cause.** The far child went on reporting the stream as delivering for a round trip after the near ones knew better. The wait for a crossing bid then outlasted the 700 ms for which a keyframe was kept.

**Fix.** A child's word that frames are coming counts only if it has had more than a child that says they have stopped. A waiting sender's latest group is kept for as long as it follows all that was shown.

**Cost.** A request still waits for the far child to hear the bid, since the old origin may be hearing that child alone. That adds the round trip to a browser's 3.2 s, so past 500 ms the gap is over 3.7 s.

**Tests.** `TestAFarRelayDoesNotMakeARequestLate` and `TestAFarRelayDoesNotMakeATakeoverLate` in `treesim`.
