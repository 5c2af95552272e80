# The player's controls did not fit a phone

State: fixed

Found by: a model tester of the pages (web-10)

**How it showed.** With `?rewind&captions` and commentaries, the bar was 473 px wide, and its last two buttons were off the screen.

**Cause.** The bar had one row, and its controls do not shrink.

**Fix.** It wraps in a narrow player.

**Test.** "all the menus together fit a small phone" in `e2e/browser/layout.test.js`.
