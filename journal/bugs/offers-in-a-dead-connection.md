# The player's offers all went into one dead HTTP/2 connection

Ids: senders-8; N65 of f187c207

State: partly fixed

Found by: a model tester (clients and connectors)

**How it showed.** Behind the balancer, after the page's connection had been dropped in silence, a move took 5 to 8 s in Chromium and 7 to 10 s in Firefox.

**Cause.** A page cannot close a connection. Its second and third offers followed the first, until the browser's own ping failed.

**Fix.** A request to an address that has not answered the last goes without cookies, for which browsers keep another connection. If a proxy refuses it for good, that is not believed. Chromium then had its picture 2 s after the kill, in three runs of three.

**Open.** Firefox still took 5.9 to 7.7 s. In Firefox 153 a request without cookies opened no second connection, and behind a proxy that had only gone silent one waited 66 s.
A request from a `data:` worker or a sandboxed frame did get its own, and was answered in 0.3 s. That was not built in: the pages' content security policy would have to allow those, and so would that of any site that embeds the player.
A player in another site's page sends no cookies anyway, so it has no second connection. Sending them there would need every door to allow credentials from any site, which was not built.

**Cost.** One more connection to a balancer that is slow to answer.

**Tests.** `e2e/browser/dead-connection.test.js`, whose second and third are expected failures; `web/test/doors.test.js`.
