# A setting that was added to the watch page's fragment did nothing

State: fixed

Found by: a model tester of the pages (web-11)

**How it showed.** `&captions`, `&messages` and `&rewind` applied only after a reload.

**Cause.** The page did not watch those three, and compared only values, which a flag does not have.

**Fix.** It reloads when any setting but the token comes, goes or changes.

**Test.** "a setting that is added to the fragment applies" in `e2e/browser/layout.test.js`.
