# The publish page said "Live" while its origin did not hear it

Ids: connectors-2
State: fixed
Found by: a model tester (clients and connectors)

With only the way up to the origin's media port cut, viewers saw a still picture for 15 to 31 s, and the caster saw "Live".

The page took any packet for life, and an origin sends receiver reports whether or not it hears anything. The Go publisher reads what those reports say; a page cannot.

The session's status, which the page reads twice a second, now has `quiet_ms`. `publish/uplink.js` calls the way cut when that is 1.5 s or more and a frame that left within it has had a second to arrive.
The session then counts as lost, and goes on sending until the next is up. A still screen sends no frames, and so raises no alarm.

The picture now stands for 2.4 and 2.6 s with Chromium and 2.4 s with Firefox. No other way was built. The cost: an uplink that stalls for 1.5 s while HTTP passes makes the page change origins, for one keyframe.
If no door reaches the origin either, the page says "perhaps on air" and stays.

The page also warns when its microphone has gone while its camera lives.

Tests: `web/test/uplink.test.js`, and the first of `e2e/browser/states.test.js`.
