# The player cannot start HLS once the node that served it has gone

Ids: wire-1
State: fixed
Found by: a model tester, on clients and connectors

## How it showed

A viewer's edge, which had also served its page, was killed, and the other edge was full. The player said `full` beside a healthy packager. After a drain of that node, a rewind never started.

## The cause

The player imports hls.js and the decoder of captions only when it needs them, and asked only the node that it had come from.

## The fix

If that node fails or takes 2 s, the player also asks the other front doors. The browser checks the copy's hash, and the watch page's policy allows scripts from elsewhere only with those two hashes.
Loading the libraries ahead was not built. It would cost the doors 184 kB for every viewer.

## The cost

A viewer on a slow link may fetch a library twice. A door whose release has another version of the library cannot help. Nor can any, on a site whose own policy allows scripts from one node alone.

## The test

"the watch page takes hls.js from another door if its own refuses or hangs" in `e2e/browser/fallback.test.js`.
