# When the chosen commentary ended, another language played

State: fixed

Found by: a model tester of the pages (web-4)

**How it showed.** An English browser had chosen `es`, of `es` and `fr`. When that stopped, it played French, where the manual promises the original audio.

**Cause.** `Languages.current` treated a choice that is not live like no choice.

**Fix.** A chosen commentary that has ended gives way to the original.

**Test.** Two cases in `web/test/languages.test.js`.
