# The player decoded captions twice, and showed a former sender's

Ids: W37, the player's side

State: fixed

Found by: a model tester

**How it showed.** After an edge's death, "24" read "2424". A sender's last caption also stood over the next sender's pictures, and came back after a rewind.

**Cause.** A browser hands a frame to the player's transform as soon as it is whole, before it looks for duplicates or puts frames in order. So a needless repair brought a frame twice, and a real one brought it after later frames.
The decoder of captions also lasted as long as the picture, whoever sent it.

**Fix.** `SEIQueue` takes each timestamp once, and gives frames out in order. Stopping the needless repair at the edge would not have been enough, since a network can duplicate a packet too.
The decoder is reset when the publication changes, and when the picture is left for HLS or a replay.

**Cost.** A takeover between two connections of one encoder also erases the caption on the screen, since the player cannot tell that from another encoder.

**Test.** `web/test/captions.test.js` for the queue and the reset, and the end of `e2e/browser/captions.test.js` for a real change of sender. The last two were seen to fail without the fix.
