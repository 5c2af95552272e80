# A page that had waited for minutes gave up for good

Ids: player-3

State: fixed

Found by: a model tester (the player and senders)

**How it showed.** In Chromium, four players in one page failed for good 4.3 minutes into an outage, with "Cannot create so many PeerConnections". The watch page did so once, after 13.5 minutes.

**Cause.** Each try makes a peer connection. Chromium counts closed ones until it collects its garbage, which a page that only waits may not do in time. The player took the error for final.

**Fix.** That error passes, for the player and the publish page, and is tried again after 0.5 s. The page also allocates 128 MB that it never touches, which makes the browser collect.

**Tried.** Trying again without that allocation did not recover in the test. Keeping one peer across refusals was not built, since each failed handshake also uses one up.

**Cost.** One try in 500 is half a second late.

**Test.** `a page that has used up its peer connections` in `e2e/browser/recovery.test.js`.
