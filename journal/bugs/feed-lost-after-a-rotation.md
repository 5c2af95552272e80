# A feed that was on air was `lost` after a rotation

Ids: rehearsal-8

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** After step 3, the alert said to restart a working gateway, which would have ended its feed.

**Cause.** A door passed on a report only for a good token or a name that one of its secrets had tagged. Both were of the removed secret.

**Fix.** Each answer gives the name a tag of the present secret, and gateways already repeat the latest name. A door also passes on 16 reports a second with names that it cannot check, since the origins know which are real.

**Cost.** Anybody can cause those 16 calls a second from a door to each origin.

**Test.** `TestAFeedIsReportedThroughARotationOfTheSecret` in `internal/node`.
