# Confirmed messages were dropped, and a refused one was delivered

Ids: gateway-1 and gateway-15 of f187c207

State: fixed

Found by: a model tester of the gateway and timed data

**How it showed.** Two back ends posted on the same tick, with no fault, and 18 to 27 of 120 messages that got 204 reached no viewer. In a fleet of two origins, a message that got 422 reached viewers once the stream had video.

**Cause.** The door numbered a message and gave it to every origin, and each decided alone. An origin dropped a message that a higher number had overtaken, yet reported success. One that was not on air kept what the one on air refused.

**Fix.** The origin on air takes, refuses and numbers each message under one lock (`Origin.OrderMessage`). The door copies only what was taken to the others, and waits for those that answer before it says 204.

That alone failed one seed of 24: an origin that had just gone on air took a post before the copy of the last owner's had come. So the door brings the owner what the others have, and says 503 if its own copy was overtaken.

**Cost.** One more round trip for each post, if there are several origins. A door of f187c207 still gives a refused message to the origins that are not on air.

**What remains.** A message that is posted at the moment of a takeover, at a door that is cut from the new origin, can still be overtaken there by another door's post. That needs the two posts to overlap, or the second door to be cut from the old origin. It has not been seen.
One of 200 seeds of the random test (73) loses a confirmed message. A returning primary is closed within 0.1 s of its keyframe, and the viewer seems to miss the frames that carried it. One other loss, shortly before a primary was closed, was not traced.

**Tests.** `TestEveryConfirmedMessageComesOnceAndInOrderUnderRandomFaults` and `TestARefusedMessageIsKeptNowhere` in `internal/node`.
