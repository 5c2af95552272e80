# Revoking a renewed token did not stop the player

Ids: none

State: fixed

Found by: a model tester (pages, in Chromium)

**How it showed.** A player joined with one token and was renewed to another holder's. When that was revoked it played on. Renewed to a token for one stream, it went on playing three.

**Cause.** A renewal stayed in the page. The edge knew only the token of the offer.

**Fix.** `PATCH {"renew":true}` puts a session on another token. The node that holds the session checks it, since only that knows what the session needs.
A narrower token makes the player replace its session, and the edge ends the old one within 25 s in any case. The publish page renews its session likewise. Backup edges get the new holder with the session's state.
In one run in Chromium the session ended 0.8 s after the file was written.

**Not taken.** Replacing the session at every renewal needs no new request, but costs each viewer a handshake, and the old session would outlive a revocation for the length of the hand-over.

**A wrong guess.** The first version renewed only the newest session. The browser test then played on from an older one that was still handing over.

**Tests.** `TestASessionRunsOnTheTokenThatItWasRenewedTo` in `node`; `e2e/browser/renewal.test.js`; `web/test/lineup.test.js`.
