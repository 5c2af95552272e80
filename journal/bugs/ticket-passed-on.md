# A ticket needed no playing, and can be passed on

Ids: K38

State: fixed

Found by: tokens-and-secrets.md

**How it showed.** The ticket of an offer that never connected took a mover's seat on a full edge. With its token, a ticket admits anybody for 6 hours past that token's expiry.

**Cause.** A ticket comes with the answer, and any node must honour it alone, since the edge that could vouch for it has usually died.

**Fix.** An edge numbers its offers, and keeps one bit for each of the last four million: that it lapsed, and has not connected. A ticket names the session with which its viewer first claimed to have played, and later tickets inherit that.
When a mover has been granted a seat that no newcomer could have had, the door asks that session's edge. If it never connected, the grant is undone and the viewer is placed as a newcomer.
An edge that is dead, silent or restarted is taken to have said yes, and so is one whose offer is still within its 1.5 s.

**Cost.** One call for each move into a full edge. When an edge hangs, the movers of the first 200 ms at each door wait up to that long; it is then not asked for 10 s. Calls between nodes gained a method and a field.

## It still served whoever held it

Five strangers of five watched on an expired token, with the ticket of an offer that had never connected. We had argued that no fix was possible, since a viewer on a new network looks like its friend. But only the viewer has its DTLS key.

**Fix.** A ticket holds 128 bits of a hash of its offer's DTLS fingerprint. With another fingerprint it only says which edges to avoid. The door reads the fingerprint with the edge's own parser, so an offer cannot show the door one and the handshake another.
A stranger who copies the fingerprint gets an answer, and fails the handshake. The Go client and the lab already kept one certificate. The player now makes one for its page, which a browser does not let anyone export. None of the five then watched.

**Not chosen.** One use for each ticket refuses a viewer's own spare offers, and needs the nodes to agree just as an edge dies. Asking the old edge fails because it has usually died. An address changes when a phone changes networks.

**Cost.** Other clients must keep their certificate, or move as newcomers. Tickets of earlier releases name none, and give no rights. A door parses each offer that has a ticket once more.
A shared private key is still shared access, and `GET /streams`, which has no handshake, still shows the streams' names for a token and its ticket.

**Tests.** `TestATicketAdmitsNobodyButItsViewer`, `TestATicketRevivesAnExpiredTokenOnlyForItsOwnCertificate`, `TestTheGoClientKeepsMovingOnAnExpiredToken` and `TestTheTicketOfAViewerThatNeverPlayedTakesNoMoversSeat` in `node`;
`TestAnEdgeKnowsWhichOffersNeverConnected` in `edge`; `e2e/browser/access.test.js` in Chromium and Firefox.
