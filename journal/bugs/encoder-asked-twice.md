# The Go publisher asked its encoder twice, and after false alarms

Ids: clients-20, record-16

State: fixed

Found by: model testers (clients; record)

**How it showed.** `KeyframeRequests` yielded twice in a millisecond for one request of the origin, and once a second while the way down dropped out.

**Cause.** Each layer's PLI became a request for all layers. A session that was heard again was announced as if it were new.

**Fix.** `client/keyframes.go` keeps the 2 s in one place. A need that the last request has yet to answer is dropped, and any other waits for the gap. Only a new session asks at once.
It is told of by `Config.Began`, which a session that is heard again does not call.

**Tried.** Holding every early PLI, and dropping none, turns one request of the origin into two keyframes 2 s apart.

**Cost.** A server other than Spillway that asks more often waits up to 2 s.

**Tests.** `TestTheEncoderIsAskedOnceInTwoSeconds` in `client`; `TestARefusedSuccessorDoesNotEndALivingSession` in `e2e/field`.
`TestPublishToAnotherServer` required a request for every layer's PLI, which was the bug. It now sends them 2 s apart.
