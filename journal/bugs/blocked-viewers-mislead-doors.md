# After two blocked viewers, an edge granted a crowd more sessions than it had seats

Ids: crowd-1

State: fixed

Found by: a model tester (the fixes to doors and crowds)

**How it showed.** Two viewers whose media was blocked took the last seats of one of two edges of 30. The audience left. 14 s later 56 stock players came, and 47 were granted at that edge.
17 were ended without a reason, while the other edge had 21 seats free (P4). 9424c1c seated all.

**Cause.** [The fix for offers that never connect](offers-that-never-connect.md) took two of them for a flood, whatever the edge's size, and remembered that for 30 s.
Offers then reserved nothing, and were not in the edge's load, so doors took it for the emptiest until the first handshakes ended.

**Fix.** No-shows prevail only once they are more than two, and more than those who play, at a full edge. That ends 3 s after they would last have held half of it.
The load counts the offers that reserve nothing, up to the last seat, so doors spread a crowd meanwhile too.

| On processes, one run each | Granted | Ended without a reason |
|---|---|---|
| 56 players | 28 and 28 | 0 |
| 80 players | 30 and 30; 20 heard `full` | 0 |
| 56 players, after 20 blocked viewers, 14 s or 3.4 s later | 28 and 28; 26 and 30 | 0 |

Nothing else was tried.

**Cost.** Floods are held off less: see what is open in that fix's file.

**Tests.** `TestBlockedViewersLeaveACrowdItsPromiseOfASeat` in `node`, whose three cases fail without the fix.

[Seat reservations](../seat-reservations.md) later replaced this fix, and the guess that it corrected.
