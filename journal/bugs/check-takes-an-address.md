# Another session's check silenced a viewer's address

Ids: K35

State: fixed

Found by: code-review.md, vector-sealing.md

**How it showed.** Shown on an endpoint with real sockets, by sending a second session's check from the first one's socket: the first was no longer heard.

**Cause.** A path led to the session that had last passed a check from it, and a check does not prove where it came from.

**Fix.** A session that is connected on that path goes on getting a copy of all but DTLS, and takes what it can authenticate.
Skipped reports were left as they are. Only an authentic report starts the skipping, which ends a fraction of a second later, so a forged one cannot keep a session alive or change what it is sent.

**Cost.** A copy of each datagram while two sessions claim one address.

**Test.** `TestAnotherSessionsCheckDoesNotSilenceAnAddress` in `internal/rtc/transport`.
