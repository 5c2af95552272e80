# A return from a replay takes a failover seat

Ids: web-7 of f187c207
State: fixed
Found by: a model tester (pages)

The player showed the ticket of a seat that it had left. It now asks as a newcomer.
Test: `e2e/browser/replay.test.js`.
