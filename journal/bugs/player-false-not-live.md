# The player said "Not live" of a stream that was on air

Ids: connectors-8
State: fixed
Found by: a model tester (clients and connectors)

A mover that waited for a keyframe, or a viewer of slides, was told "Not live" after 3 s. The player inferred it from a picture that stood.

It now says so only on a door's word. Once every picture has stood for a second it reads `/streams` every 1 to 2 s, and until that lacks its streams it gives a reason of its own, `no-picture`.

The cost: an audience whose senders have all stopped looks as often as one that waits for the start. A sender that has crashed shows as "Waiting for the picture" until its session times out.
A picture is still hidden after 3 s, also between two slides, because it may be the one for which its sender was revoked.

Test: the second of `e2e/browser/states.test.js`.
