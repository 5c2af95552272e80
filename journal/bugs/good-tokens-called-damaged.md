# Good tokens were called damaged

Ids: none

State: fixed

Found by: a model tester (field reports)

**How it showed.** A token whose `nbf` was 2 s ahead stopped the player for good. So did one with a numeric `sub` or `jti`.

**Cause.** `nbf` had no leeway, and the player took every 401 for final. The library's claims insist on strings.

**Fix.** A token holds from a minute before its `nbf`. Before that the refusal has `early` and `Retry-After`, which our clients wait out. A numeric `sub` is read as its digits,
and claims that no node reads may have any type. The library's own leeway was not used, since it would also delay every expiry.

**Tests.** `claims_test.go` in `token`; `web/test/words.test.js`.
