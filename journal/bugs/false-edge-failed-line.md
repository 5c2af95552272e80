# A session that migrates in a split also gets a line that says `edge-failed`

State: fixed

Found by: a model tester of the record of requests

The find is history-22 of f187c207.

**Cause.** An edge without a lease took a viewer that it still heard after 1 s for one that had not migrated. But a client that an interim edge serves goes on talking to the edge that it had selected. It was also sent STUN error 403.

**Fix.** If a lower backup may have the session, `waitsInVain` waits for the arbiters' verdict, for up to 20 s.

**Cost.** If that backup has really failed with its arbiters, the viewer hears of it after 20 s. After a split of over 20 s the line is still written. It is then false for a client that plays on without consent.

**Test.** The schedule `migrate-below-in-a-split`.
