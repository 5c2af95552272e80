# The watch page gives false reasons, and refuses a documented setting

Ids: screens-3, screens-7, screens-8, screens-11 and screens-12 of 46529776
State: fixed
Found by: model testers, in headless Chromium on real fleets

| How it showed | Cause | Fix |
|---|---|---|
| During HLS, a link that had ended said "The picture will be back by itself" for 106 s | A playlist's 401 or 403 counted as any failure, and the looks at the shared list show no token | After one, the next look shows the token, and the door gives the reason |
| With `screens`, a replay said "Recordings are unavailable for now" | The door listed no packagers to that token | `only=hls` refuses it with the reason. The viewer has still given up its seat, and **Go live** returns |
| `playout-delay=1s` was refused as "NaNms" | The page had a parser of its own | The text goes to the door as it is |
| In a replay, S showed the old session's statistics, and numbers did nothing | The keys knew only the live player | S does nothing, and numbers choose a recorded stream |
| A replay past the end showed its first frame | A video that is played at its end starts again | It starts a second before the end |
| A change of stream during HLS said "The broadcast is full" | The refusal of WebRTC showed while no HLS played | It is held back for the 3 s that a start may take |

**Not changed.** A page that waits for the start learns of a revocation within 2 minutes, when it next shows its token. Asking sooner would undo the shared list that [a waiting crowd](../waiting-pages.md) needs, and the page is shown nothing meanwhile. The manual now gives that time.

**Cost.** One uncached look at a door for each refusal by a packager.

**Tests.** `e2e/browser/fallback.test.js`, `e2e/browser/replay.test.js`, `web/test/words.test.js`, `web/test/replay.test.js` and `TestHLSKeepsToATokensTerms`.
