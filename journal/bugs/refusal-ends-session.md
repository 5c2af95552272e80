# A refusal ended more than its own offer

Ids: clients-9, clients-16, pages-5, pages-9, pages-11

State: fixed

Found by: model testers (clients; pages)

**How it showed.** Half a second of lost feedback ended a sender whose token had expired, in the Go client and on the page. `Watch` failed while its offer to a
slow door was under way. The player failed for good on a 401 for a token that had already been replaced, and asked with a new token for the old one's streams.

**Cause.** The verdict on one offer was taken for a verdict on the client.

**Fix.**
- A lasting refusal ends only the search. The session stays until it is over by itself: 30 s of silence for a Go sender (RFC 7675), the browser's own verdict on the page, 10 s for a Go viewer. `replaced` and `revoked` are about the client, and end it at once.
- The retry policy counts the doors that have failed, and not the failures.
- `Doors` sends a request again if its token changed before the denial came. A new token makes the lineup look again. The publish page passes a new `#token=` on.

**Cost.** A client that really has lost its server, and can get no other, exits up to 30 s later. `OnLost` and `OnRefusal` hear the refusal at once.

**Tests.** `TestARefusedSuccessorDoesNotEndALivingSession` in `e2e/field`; `TestARefusalOfTheNextSessionDoesNotEndOneThatWakes` in `internal/client/viewer`;
`TestAnImpatientViewerWaitsForItsSlowDoor` in `client`; two in `e2e/browser/recovery.test.js`.
