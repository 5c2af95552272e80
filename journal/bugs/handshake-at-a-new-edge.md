# Nobody aborts a handshake at an edge that dies a second after its start

State: open

In `scale/share --viewers 2200 --edge-shards 3 --seed 103`, an edge was started at 65 s and killed again at 66 s. A stock viewer that it admitted at 65.96 s got neither video nor a reason, which breaks P4.
The answer listed a backup, but that logged no takeover at this death. Probably the two edges had no pact yet. It happened in one run of seven, and no test shows it yet.

In `scale/event` the second crash strikes other edges, which have long been running.
