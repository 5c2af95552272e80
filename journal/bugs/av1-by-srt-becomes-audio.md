# AV1 by SRT goes on air as audio alone

Ids: reports-8 of 46529776
State: fixed
Found by: a model tester, who tried the triggers of bugs that have been reported of other software

**How it showed.** Viewers got no picture, nothing warned, and `status` said `passing`.

**Cause.** The registration `AV01` was not known, so the track was taken for data.

**Fix.** The feed is refused, and the reason names AV1 in a transport stream. Carrying it would be a feature.

**Cost.** Such a feed's audio no longer goes on air.

**Test.** `TestAV1IsKnownForVideoThatTheGatewayCannotRead`.
