# Clients were sent back to nodes that they could not reach

Ids: record-2, record-10, clients-14

State: fixed

Found by: model testers (record; clients)

**How it showed.** A sender with `priority=` and `origin=` never left an origin that it could not reach. Others went back to it by chance, at 3 s a try.
Viewers went round three unreachable edges for ever, though a fourth had room.

**Cause.** A ticket remembered two edges, and a sender nothing.

**Fix.** A ticket keeps every edge of a run of brief stays, up to eight, so any client that shows it gains. Senders name their failed origins in `avoid=`. The door ranks all those last, and passes over a first choice among them.
After three failures it turns to another zone whenever the newest was in its own, so that a large zone cannot hold a client either. The Go publisher gives a silent Spillway origin 1 s.

**Tried.** Letting viewers name the edges themselves was not built: stock clients that follow `docs/http.md` would have lost what the ticket gives them.

**Cost.** After a false alarm, a sender without a priority may change origins.

**Tests.** `TestASenderLeavesTheOriginOfItsChoiceIfItCannotReachIt` in `e2e/field`, and its twin in `e2e/browser/recovery.test.js`; `TestATicketRemembersEveryEdgeOfARunOfBriefStays`; three cases of `TestOneOffer` in `placement`.
