# A stream with no picture became the main one at every new session

Ids: connectors-7
State: fixed
Found by: a model tester (clients and connectors)

At a drain, a move or a new stream, a dead camera or a commentary took the main picture for 3 s. Each new line gave its picture 3 s as `starting`, which counts as on air.

A picture whose line has had that time and brought nothing now gets no more until it moves. Such a stream that comes back during a move becomes the main one at its first frame, not before.

Beside it, a ninth stream now takes the place of the one that stopped longest ago, not of the first that has stopped.

Tests: the third of `e2e/browser/states.test.js`; `web/test/doors.test.js`.
