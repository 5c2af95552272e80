# Go live shows the frame from before the rewind

Ids: plug-2 of 813800dd
State: fixed
Found by: a model tester, on the clients

**How it showed.** After a replay of 35 s, **Go live** showed the last live frame again for up to 0.25 s, although the replay had passed it.

**Cause.** A picture keeps a copy of its last frame as a cover between sessions, and a replay left that up.

**Fix.** A viewer that closes blacks its covers out. The cost is a black picture until the first live frame.

**Test.** The second test of `e2e/browser/replay.test.js`.
