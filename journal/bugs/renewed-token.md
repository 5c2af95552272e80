# A renewed token cost the player its grace, or its main picture

Ids: senders-1, senders-2, senders-7

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** A player whose token had been renewed stopped for good at its first move after the new token's expiry (senders-1). One whose token was renewed while the main stream was off air kept that stream as a thumbnail when it came back (senders-2). A token that was set during the first look made it say "Not live" for a second (senders-7).

**Cause.** Setting the token threw away what belonged to the session. The grace holds only for the token on which the ticket was issued, which was dropped. And since the fix of pages-11 the first look drops the streams that are not live, which then came back last in the order.

**Fix.** The player keeps the ticket's token, and shows it when the newer one is refused as expired. It remembers the order of all names, and repeats a look that a token has overtaken.

**Not taken.** Grace for any token of the ticket's holder: tokens need not have one.

**Cost.** One more round trip for each request once both have expired. The 6 hours count from the expiry of the token with which the viewer last joined.

**Tests.** Three in `web/test/doors.test.js`.
