# On a very long path, a page doubted a sound handshake at once

State: fixed

Found by: a model tester, in Chromium behind the lab's link

**Cause.** A page [begins its search three round trips before a handshake's silence of 1.5 s ends](far-newcomer-loses-its-edge.md). That had no floor. From a round trip of 500 ms, as over a satellite, any check in flight made the edge count as lost.

**Fix.** The page waits three round trips at least, and 1.5 s at most. Nothing changes up to a round trip of 250 ms.

| Round trip | Offers in each of three joins, before | After |
|---|---|---|
| 400 ms | 2, 2, 1 | 2, 2, 1 |
| 640 ms | 5, 5, 4 | 3, 3, 2 |

The first pictures took as long as before. The offers that remain were not traced.

**Test.** `connection.test.js`.
