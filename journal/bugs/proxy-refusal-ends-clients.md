# A proxy's 404 ended the Go clients and the gateway's feeds

Ids: wire-2 of bee984ae

State: fixed

Found by: a model tester of the clients and connectors

**How it showed.** An origin restarted while a proxy in front of the door answered 404, as an ingress does without a route. The publisher exited, the gateway hung up on its encoder, and a viewer ended after 10 s.

**Cause.** The Go clients took nearly every 4xx status for the fleet's last word, also one with no reason.

**Fix.** `retry.Policy.Doubts`, which both clients ask, believes no refusal without a reason once an offer has been granted. A 401 or 403 is still believed, since other servers refuse credentials that way.

**Cost.** A client whose route has been removed for good goes on asking, once a second at most.

**Tests.** `TestAProxyThatHasLostItsRouteEndsNoViewer` in `viewer`, and `TestAProxyThatHasLostItsRouteEndsNoSender` in `node`.
