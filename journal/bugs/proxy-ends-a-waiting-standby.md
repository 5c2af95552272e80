# A proxy's 404 costs a gateway its standby session

Ids: socket-3, of 7c3d1276
State: fixed
Found by: a model tester of clients and connectors

**How it showed.** A gateway's second session was still asking for an origin when a proxy answered 404 for 3 s. It was never opened.

**Cause.** A publisher doubts a refusal without a reason only once its own offer has been granted.

**Fix.** The gateway opens such a session again while the other one lives. That costs one offer every 2 s.

**Test.** `TestASessionThatAProxyRefusedIsOpenedAgainWhileTheOtherLives`.

**Review.** A model reviewer who did not write the change checked `TestASessionThatBrokeALimitIsOpenedAgainWhileTheOtherLives`. Its body only moved into a function that both tests call, and the mock door answers it as before.
