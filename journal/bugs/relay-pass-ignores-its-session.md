# A relay's pass did not follow its session

Ids: S10

State: partly fixed

Found by: a model, reading the code against RFC 8656

**How it would show.** A pass was good for four relays for a day, whatever became of its session or its token, so a few passes could fill a door's relay. A relayed session ended after that day, or within ten minutes of the last step of a rotation.

**Cause.** The pass was only a signed expiry and a list of addresses, and every refresh checked it anew.

**Fix.** A pass names its session. The door asks that session's edges before it grants a relay, and every 30 s after. Only a "no" from all of them ends it. A connection keeps the password that it began with.

**Cost.** One call before a relay is granted, and one for each relay every 30 s.

**Limits.** After the last step of a rotation, a client needs a new offer for a new relay. A pass keeps the addresses of its answer. The reply to an ICE restart names the same backups, so those differ only if a backup has come back with another address for media. That backup is then out of the relay's reach.

**Tests.** `TestAPassLastsAsLongAsItsSession` and `TestARelayOutlastsItsSecret` in `control/turnrelay`.

**Open.** A model tester of this fix (terms-5) revoked a viewer after one of its backups had been retired or killed. Its pass still opened a relay 32 s later, in 3 runs of 3. `SessionEnded` needs a "no" from every edge, even a drained one, and a pass no longer expires by itself.
Counting a drained edge as a "no", and granting a relay after a day only on a "yes", were not tried. `TestARevokedViewersPassEndsAlthoughOneOfItsBackupsIsGone` is expected to fail.
