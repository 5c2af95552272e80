# Nobody aborts a handshake at an edge that dies a second after its start

State: fixed

In `scale/share --viewers 2200 --edge-shards 3 --seed 103`, an edge was started at 65 s and killed again at 66 s. A stock viewer that it admitted at 65.96 s got neither video nor a reason, which breaks P4.
The answer listed a backup, but that logged no takeover at this death. It happened in one run of seven.

**Cause.** Two edges opened a pact only once a shared session had connected, and a backup watches an edge only in a pact.

**Fix.** A stock client's offer opens the pacts, and keeps them open for 2 s. See [edge-dies-in-a-handshake.md](edge-dies-in-a-handshake.md).

**Test.** `edge-dies-in-its-first-handshake` in `sim` failed all 6 seeds without it.
