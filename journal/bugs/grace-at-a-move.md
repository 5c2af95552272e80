# A good token was refused at a move

Ids: doors-1, tools-3

State: fixed

Found by: a model tester (doors, tools)

**How it showed.** A token with `nbf` got 401 whenever a ticket was shown. After an upgrade from cb59949, so did every token that had expired since its viewer joined.

**Cause.** The grace was given by setting the clock back. And a ticket's claim for its token had been renamed.

**Fix.** The grace is a leeway. The older claim is read too.

**Cost.** None.

**Test.** `TestATokenWithAStartCanMove` in `control/token`. Tickets of earlier releases lost their grace when tickets were [bound to a certificate](ticket-passed-on.md).
