# `check` and `status` passed fleets that one loss ends

Ids: rehearsal-3, rehearsal-5 and rehearsal-7

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** `check` passed a gateway whose spare encoder published to the gateway's own machine, a stream whose only spare had no picture, and a fleet with one door. Before an event, `status` called the loss of the zone with every edge survived.

**Cause.** Separate rules each looked for one good sign, and different senders could satisfy them. The zones' forecast stopped when nobody was watching.

**Fix.** `status/outages.go` takes a zone, a machine or a gateway away, and asks what is left. Nodes share a machine if their links have one address. A sender is on a machine if its address or its gateway's host name is that machine's alone.
Two gateways on one priority are told apart by their sessions' `twins`. They used to fail as one.

**Cost.** Containers with their own addresses and names on one host still pass for two machines. On loopback each node counts as a machine, and `check` says so.

**Tests.** `TestTheLossOfANodeDoesWhatTheViewSaid` in `internal/node` compares the forecast with the loss, for seeded layouts. Shared machines, gateways and zones are in `TestEachFaultIsFoundWithItsRemedy` and `TestStatusSaysWhatTheLossOfAZoneWouldDo`, which judge made-up reports.
