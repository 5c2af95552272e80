# In HLS no live stream took the place of one that had ended

State: fixed

Found by: a model tester of the pages (web-2)

**How it showed.** A viewer of a full fleet watched `cam1` by HLS. When that stopped, the page said "The broadcast is full", although `game` was live. `?streams=late,game` never played while `late` was not live.

**Cause.** Only a stream that is playing can stand in, and HLS plays none but the main one.

**Fix.** During HLS, `Fallback.prospect` counts a stream as playing if a door lists it as live.

**Cost.** A player that is given `streams` can take 30 s to see that its first choice is back.

**Test.** "in HLS a live stream stands in for one that is not" in `e2e/browser/fallback.test.js`.
