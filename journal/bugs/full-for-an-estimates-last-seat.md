# A door says `full` for an estimate's last seat

Ids: none

State: fixed

Found by: the simulation's `narrows-briefly`, in about one seed of 100

**How it showed.** A few newcomers heard `full` from an edge that was only measuring its path.

**Cause.** The edge had room for one average viewer, so its load named no shortage. The next viewer needed 35 packets a second, and 34.6 were left. A door that was out of credit refused it in the edge's name, and took the missing shortage for one of seats.

**Fix.** An edge whose room is bound by an unconfirmed limit names that shortage before the room is used up (`Edge.Load`). The seed then heard only `measuring`.

**Cost.** None that is known.

**Test.** `TestAnEdgeWithLittleRoomByAnEstimateSaysSoBeforeItIsClosed`.
