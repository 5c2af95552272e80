# Confirmed messages were dropped, and a refused one was delivered

Ids: gateway-1 and gateway-15 of f187c207

State: fixed

Found by: a model tester of the gateway and timed data

**How it showed.** Two back ends posted on the same tick, with no fault, and 18 to 27 of 120 messages that got 204 reached no viewer. In a fleet of two origins, a message that got 422 reached viewers once the stream had video.

**Cause.** The door numbered a message and gave it to every origin, and each decided alone. An origin dropped a message that a higher number had overtaken, yet reported success. One that was not on air kept what the one on air refused.

**Fix.** The origin on air takes, refuses and numbers each message under one lock (`Origin.OrderMessage`). The door copies only what was taken to the others, and waits for those that answer before it says 204.

**Cost.** One more round trip for each post, if there are several origins. A door of f187c207 still gives a refused message to the origins that are not on air.

**Tests.** `TestEveryConfirmedMessageComesOnceAndInOrderUnderRandomFaults` and `TestARefusedMessageIsKeptNowhere` in `internal/node`.
