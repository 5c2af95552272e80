# A burst cost a feed its standby for good

State: fixed

Found by: a model tester of connections (connect-2)

**How it shows.** After 7 s at 60 Mbit/s, one session was never opened again. When the other's origin died, the old 413 refused its failover.

**Cause.** The gateway gave a session up at any final refusal, and the origin kept its 413 for the next offer.

**The fix.** A session that is refused as `too-large` is offered again every 2 s while the other lives.

**Cost.** None that is known.

**Tests.** `TestASessionThatBrokeALimitIsOpenedAgainWhileTheOtherLives`.
