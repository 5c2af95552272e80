# Confirmed messages were dropped, and a refused one was delivered

Ids: gateway-1 and gateway-15 of f187c207

State: fixed

Found by: a model tester of the gateway and timed data

**How it showed.** Two back ends posted on the same tick, with no fault, and 18 to 27 of 120 messages that got 204 reached no viewer. In a fleet of two origins, a message that got 422 reached viewers once the stream had video.

**Cause.** The door numbered a message and gave it to every origin, and each decided alone. An origin dropped a message that a higher number had overtaken, yet reported success. One that was not on air kept what the one on air refused.

**Fix.** The origin on air takes, refuses and numbers each message under one lock (`Origin.OrderMessage`). The door copies only what was taken to the others, and waits for those that answer before it says 204.

That alone failed one seed of 24: an origin that had just gone on air took a post before the copy of the last owner's had come. So the door brings the owner what the others have, and says 503 if its own copy was overtaken.

Three of 200 seeds then still lost a message. A sender on air held its frames back for a returning primary, which won and hung up at once. The first sender began anew at a held keyframe, which had got its messages while that sender counted as on air, and the frames before it were dropped. The election now says which layers are settled (`Orders.Settled`), and every other keyframe repeats the recent messages.
A copy for an origin that had not answered the door's survey could also leave a gap, which origins would never have noticed. It now has all recent messages.

A model tester of these fixes then got 204 at the door of an origin that had just been cut off, and the standby never had the message (tally-4). If any origin lacks a message, the door now waits until a child has reported the frame that carries it. Requiring every origin would have refused all posts while one hangs. `TestAnOriginThatIsCutOffConfirmsNoMessage` shows it.

**Cost.** One more round trip for each post, if there are several origins. A door of f187c207 still gives a refused message to the origins that are not on air.

**What remained.** A message could still be [overtaken at a takeover](message-overtaken-at-a-takeover.md), if the two origins could not reach each other.

**Tests.** `TestEveryConfirmedMessageComesOnceAndInOrderUnderRandomFaults` and `TestARefusedMessageIsKeptNowhere` in `internal/node`.
