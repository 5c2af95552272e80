# An outage of a lone viewer's link uses up its session's places

State: fixed

Found by: a model tester of clients

The find is connect-1 of f187c207. Two outages of 3 s moved a Firefox viewer to its highest edge, whose death then ended the session. In heir-2, an outage during a drain did the same.

**Cause.** An edge whose only viewer is silent takes itself for cut off.

**Fix.** An heir must first hear the viewer. That alone was not enough: when the link came back, the heir's check was answered before the owner had any feedback. So an edge that has lost under five viewers waits 0.3 s more,
and keeps a stock viewer who has answered its own check. With the wait alone, 1 seed of 20 still moved.

**Cost.** Such an edge that really is cut off hands its stock viewers over 0.3 s later.

**Test.** The schedules `outlive-own-outages` and `outlive-an-outage-in-a-drain`.
