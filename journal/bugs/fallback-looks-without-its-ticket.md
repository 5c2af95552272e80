# After an outage, a player whose token has expired says `unauthorized` for good

Ids: socket-4, of 7c3d1276
State: fixed
Found by: a model tester of clients and connectors

**How it showed.** A player's token expired while it played, and its media path was then out for 8 s. It played again, but showed `failed` in the sender's next break.

**Cause.** The fallback asked a door for packagers without the session's ticket, and kept the refusal.

**Fix.** It shows the ticket, as every other look does. That costs nothing.

**Test.** `web/test/fallback.test.js`.
