# A door that had not met its fleet said that sessions did not exist

Ids: access-8 and history-8 of f187c207

State: fixed

Found by: model testers of access and of request histories

**How it showed.** A door restarted while it was cut off, and answered 404 `no-session` for sessions that played.

**Cause.** A node that the member list lacked was taken to have no sessions.

**Fix.** That holds only when the list is good enough for `not-live` too. Otherwise the answer is `unavailable`.

**Cost.** Such a door says `unavailable` for a made-up session too.

**Tests.** `TestADoorThatKnowsNoFleetDeniesNoSession` in `internal/node`.
