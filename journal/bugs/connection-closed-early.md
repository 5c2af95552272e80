# A door closed a connection under its client's next request

Ids: senders-5

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** Over HTTPS and a long round trip, every second `Watch` or `Publish` of a program failed with "unexpected EOF" at a healthy door.

**Cause.** To save memory, a door closed the socket 1.5 s after a grant, with no GOAWAY. No client expects so short a life, and none repeats a POST by itself.

**Fix.** That rule is gone. A connection lasts for the 15 idle seconds that every other has. Its test asserted the early close, and now asserts the opposite.

**Not taken.** GOAWAY or `Connection: close` with each grant, which would cost a balancer a new connection for every viewer.

**Cost.** Each joining viewer's connection holds about 24 kB for 15 s, within the door's 96 MB.

**Test.** `TestAConnectionIsNotClosedUnderAClientThatMayUseItAgain` in `control/intake`.
