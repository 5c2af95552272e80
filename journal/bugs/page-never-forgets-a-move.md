# The watch page never forgets a move that was called off

State: fixed
Found by: a model tester

**How it showed.** After an edge had [called a move off](a-move-by-choice-leaves-viewers-dark.md), the page went on making offers.

**Cause.** A line that had seen a drain's cursor counted as draining for good. A browser also lists that mark for 10 s after its last packet.

**Fix.** A session drains only while its latest marked frame is later than its latest picture that went past the cursor unmarked. That is read from the receiver alone, since Firefox's screen is ahead of its marks.

**Cost.** None.

**Tests.** `web/test/drain.test.js`, with imitated receivers. No browser has been taken through a move that is called off.
