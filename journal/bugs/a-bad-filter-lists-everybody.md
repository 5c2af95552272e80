# A filter that is empty or undecodable lists everybody

State: fixed

Found by: a model tester, in [the outside check](../outside-check-0.8.md), and again by another (K17, ledger-11)

**How it showed.** `/sessions?holder=%zz` and `/sessions?holder=` gave all holders' sessions. A back end that shows an account its screens could show it everybody's.

**Cause.** Go's `URL.Query` drops what it cannot decode, and an empty value meant no filter.

**Fix.** The API refuses a query that cannot be decoded, that repeats a key, or whose `holder` or `broadcast` is empty. An empty `broadcast` beside a holder still passes, since the commands of 0.8.0 send that.

**Cost.** `spillway sessions` of 0.8.0 is refused without a holder. Its request is the same as that of a back end with an empty account.

**Test.** `TestAFilterThatWouldBePassedOverIsRefused` in `internal/node`.
