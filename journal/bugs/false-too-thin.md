# "Your connection is too slow" flashed when a sender came back

Ids: connectors-6
State: fixed
Found by: a model tester (clients and connectors)

Any video packet after the last frame began a backlog that never lapsed, so the first packets after a pause were averaged over the pause.

A backlog now counts only packets with a payload, and begins anew after a second without any, since a link that is too thin is never idle. A verdict holds until the next, or until a frame.
The cost: a link that passes less than a packet a second is not named, and the viewer is told `no-picture` or moves.

Test: the last of `web/test/reasons.test.js`.
