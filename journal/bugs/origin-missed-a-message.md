# An origin that missed a message kept the old one as the latest

Ids: gateway-2 and history-6 of f187c207

State: fixed

Found by: model testers of the gateway and timed data, and of clients' histories

**How it showed.** A message was confirmed while one origin was paused, or cut from the door. When that origin's sender went on air, late joiners got the message before it.

**Cause.** The door tried each origin once, and an origin caught up only when a sender connected to it.

**Fix.** Four times a second, each origin asks the others for their latest serial numbers, and sends what they lack (`node/messages.go`). The origin with the sender thereby keeps the copies alive too, so a message that is over a minute old no longer goes with its origin.

**Cost.** Four small calls a second from each origin to each other, while any stream has a message. An origin that no other can reach stays behind until one can, or until the next post.

**Tests.** `TestAStandbyThatMissedAMessageCatchesUp` and `TestAnOldMessageOutlivesItsOriginButNotItsStream` in `internal/node`.
