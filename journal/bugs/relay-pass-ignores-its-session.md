# A relay's pass did not follow its session

Ids: S10, and terms-5 of the first fix

State: fixed

Found by: a model, reading the code against RFC 8656

**How it would show.** A pass was good for four relays for a day, whatever became of its session or its token, so a few passes could fill a door's relay. A relayed session ended after that day, or within ten minutes of the last step of a rotation.

**Cause.** The pass was only a signed expiry and a list of addresses, and every refresh checked it anew.

**Fix.** A pass names its session. The door asks that session's edges before it grants a relay, and every 30 s after. Only a "no" from all of them ends it. A connection keeps the password that it began with.

**Cost.** One call before a relay is granted, and one for each relay every 30 s.

**Limits.** After the last step of a rotation, a client needs a new offer for a new relay. A pass keeps the addresses of its answer. The reply to an ICE restart names the same backups, so those differ only if a backup has come back with another address for media. That backup is then out of the relay's reach.

**Tests.** `TestAPassLastsAsLongAsItsSession` and `TestARelayOutlastsItsSecret` in `control/turnrelay`.

**Second fix.** A model tester (terms-5) revoked a viewer after one of its backups had been retired or killed. Its pass still opened a relay 32 s later, in 3 runs of 3, since that edge never said "no". A new relay now needs no word from an edge that gossip has given up, though a "yes" from it still counts. A relay in use still ends only on a "no" from all, or after 30 s of silence, since media may flow where calls do not.
It costs a door that reaches none of a session's edges by calls or gossip that session's new relays. `TestARevokedViewersPassEndsAlthoughOneOfItsBackupsIsGone` and `TestALostEdgeEndsNoPassOfASessionThatPlays` are in `internal/node`.
