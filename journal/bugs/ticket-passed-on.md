# A ticket needed no playing, and can be passed on

Ids: K38

State: partly fixed

Found by: tokens-and-secrets.md

**How it showed.** The ticket of an offer that never connected took a mover's seat on a full edge. With its token, a ticket admits anybody for 6 hours past that token's expiry.

**Cause.** A ticket comes with the answer, and any node must honour it alone, since the edge that could vouch for it has usually died.

**Fix.** An edge numbers its offers, and keeps one bit for each of the last four million: that it lapsed, and has not connected. A ticket names the session with which its viewer first claimed to have played, and later tickets inherit that.
When a mover has been granted a seat that no newcomer could have had, the door asks that session's edge. If it never connected, the grant is undone and the viewer is placed as a newcomer.
An edge that is dead, silent or restarted is taken to have said yes, and so is one whose offer is still within its 1.5 s. Older tickets name no session, and count as before.

**Cost.** One call for each move into a full edge. When an edge hangs, the movers of the first 200 ms at each door wait up to that long; it is then not asked for 10 s. Calls between nodes gained a method and a field.

**Open.** The ticket of a viewer that did play still serves whoever holds it.

## Why no fix is possible

A viewer on a new network shows its token and ticket, with a new key and address. So does its friend. The first must be let in within 5 s, and the second should not be.

- Only the old edge knows whether the viewer is still there, and it has usually died. If it lives, the viewer may rightly be on both, as in a drain.
- One use for each ticket refuses a viewer's own spare offers, and the retry after a lost answer. With any larger number, each friend gets a ticket of its own to pass on.
- Binding it to a DTLS key breaks clients that follow the manual, and a key can be passed on too.

Revoking the token ends both.

**Tests.** `TestTheTicketOfAViewerThatNeverPlayedTakesNoMoversSeat` in `node`, and `TestAnEdgeKnowsWhichOffersNeverConnected` in `edge`. `TestATicketAdmitsNobodyButItsViewer` in `node` is expected to fail.
