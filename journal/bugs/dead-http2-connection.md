# A Go client sent every offer into a dead HTTP/2 connection

Ids: clients-6, players-4, owed-1

State: fixed

Found by: model testers (clients; the fixes to the clients)

**How it showed.** Over HTTPS, a waiting viewer whose address had changed had no picture after 900 s.

**Cause.** `http.DefaultClient` sends no pings, and a request's timeout does not close an HTTP/2 connection.

**Fix.** The default client pings after 1 s without a frame, and closes the connection 2 s later. Its errors name only the door, since a URL holds a ticket or a session's secret.

**Tried.** Closing the connection from `httptrace` would also cover a caller's own client, but would close connections that are not ours. That client has to set `SendPingTimeout`.

**Cost.** A ping a second for up to 10 s after a request. Viewers in one program no longer share connections.

**The first fix broke programs** that had set up `http.DefaultClient` or `http.DefaultTransport` (players-4), since it used a client of its own. Now each `Watch` and `Publish` copies the program's defaults and adds the ping. A default transport that the program has wrapped is used as it is.

**Tests.** `TestRequestsLeaveAConnectionThatDiedWithTheNetwork` in `internal/client/dial`; `TestErrorsQuoteNoTicket` and `TestRequestsGoAsTheProgramsDefaultsSay` in `client`.

## A plain transport reached no HTTPS door (owed-1)

The copy of the default transport caused this. An `http.Transport` with no TLS settings turns HTTP/2 on by itself, and its copy then offered that protocol and spoke the older one.
The copy is now told to speak what it offers. `TestAPlainTransportReachesADoorOverHTTP2` in `client` shows it.
