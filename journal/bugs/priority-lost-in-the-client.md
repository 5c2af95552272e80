# Clients dropped a mistyped priority, and replaced the sender on air

Ids: clients-13, pages-14

State: fixed

Found by: model testers (clients; pages)

**How it showed.** `?priority=-1;origin=origin-2` in the Go client, or `priority=-1.` in the page's link, published with no priority.

**Cause.** `url.URL.Query` drops malformed pairs, and a number input blanks what it cannot read. The door never saw the mistake.

**Fix.** The Go client fails on a malformed query. The page's field is text, so the door judges it.

**Cost.** None.

**Tests.** `TestAMalformedQueryIsNotSentWithoutItsPriority` in `client`; one in `e2e/browser/recovery.test.js`.
