# The player kept every peer connection that brought no picture

Ids: senders-6

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** Behind a firewall, a wall of 12 players failed for good after 7 minutes: Chromium allows a page 500 uncollected peer connections.

**Cause.** Each line left a listener and a frame callback on the lasting video element, which only a frame would have removed.

**Fix.** The element has one listener, and the callback is cancelled with its line.

**Cost.** None. The find's script, which takes 7 minutes, was not run again.

**Test.** "a picture lets go of the lines that never brought it a frame" in `e2e/browser/states.test.js`.
