# A player that was put back into the document at once stayed frozen

Ids: recheck-3, ticks-5

State: fixed

Found by: a model tester (the earlier fixes)

**How it showed.** A site removed the player and appended it again from `setTimeout(0)`. The video stayed paused, and the state was `playing`.

**Cause.** The browser's `pause` event came after the video was back, and was taken for the site's own.

**Fix.** A hidden custom element beside the video says at once that it has left the document. That counts only if the video is still outside at the end of the script, or a move would undo the site's own pause (ticks-5).
A site that takes the bare video out of its `element` has to play it again itself.

**Cost.** One more element in each picture.

**Test.** "a player that leaves the document for a moment plays on" in `e2e/browser/recovery.test.js`.
