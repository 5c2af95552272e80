# Both of a gateway's sessions end up at one origin

State: fixed

Found by: `TestIngestOutlivesEachOriginInTurn`, twice on two overloaded cores

**How it showed.** After a stall, a commentary's first and second sessions were at the same origin, and stayed there. That origin's death would then have taken both.

**Cause,** inferred from the code. `apart-from=` shared its rule with `apart`, which ignores a sender that cannot carry the stream. That is right for two encoders, since a broken standby must not keep the primary off the only origin.
A gateway's sessions have one feed, so they fall silent together, and one that reconnected just then was let in beside the other.

**Fix.** A sender that is named keeps the other off for as long as it has a session.

**Test.** `TestANamedPartnerKeepsASenderOffEvenWhileItIsSilent`.
