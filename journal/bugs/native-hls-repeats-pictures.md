# Without Media Source, our player showed pictures again as it changed to HLS

Ids: W25

State: fixed

Found by: a model reviewer, by reading the manual

**How it showed.** In Chromium with `MediaSource` removed, a viewer whose media became blocked went from picture 285 back to 243.

**Cause.** HLS starts in the past, so the player covers the video until it has passed the last frame shown. It took the frame's date from hls.js, and uncovered a browser's own player at once.

**Fix.** `NativeClock` reads the playlist just before the browser does, and bounds the frame's date from both sides. The lower bound uncovers the video, and the upper one is the cursor for what follows.

**Not taken.** Safari's `getStartDate()` gives the exact date, but no browser here has it, so that path would never have run. An `after=` on the playlist would make every viewer's playlist different, which defeats a CDN.

**Cost.** Two more requests at the start. A browser that tells no seekable range, as Chromium does not, is taken to have begun at the playlist's first segment, so its cover can last as long as the playlist: 18 s.

**Test.** "a viewer without Media Source whose media becomes blocked ..." in `e2e/browser/fallback.test.js`, which fails without the fix.
