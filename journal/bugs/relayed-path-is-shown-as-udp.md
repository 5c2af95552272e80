# A relayed path was shown as UDP

State: fixed

Found by: a model, as [a newcomer](../newcomer-0.8.md)

**How it showed.** A viewer who could reach only port 443 read "Path UDP" among the figures.

**Cause.** They named the protocol between the relay and the edge.

**Fix.** They say "TURN".

**Test.** `web/test/figures.test.js`.
