# A sender's goodbye was lost if its door had gone

Ids: access-11 of f187c207

State: fixed

Found by: a model tester of access

**How it showed.** Up to 30 of 150 senders that were ended with Ctrl-C stayed at their origin, and listed.

**Cause.** `Conn.Close` only queued the DTLS goodbye. Its one `DELETE` failed at once, and the process exited.

**Fix.** It waits until the goodbye has been written, and sends the `DELETE` to the grant's other doors in turn.

**Cost.** None beyond the second that it could already take.

**Tests.** `TestASenderWhoseDoorHasGoneEndsItsSessionAtAnother` in `internal/node`. No test covers the wait alone.
