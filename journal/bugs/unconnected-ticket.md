# A fresh ticket needed no connection

Ids: access-13 of f187c207

State: fixed

Found by: a model tester (access)

**How it showed.** A client took the last seat with an offer that never connected, and used its ticket at once. The edge then had 9 viewers on 8 seats.

**Cause.** An offer counted as unconnected only once its reservation had lapsed.

**Fix.** It counts so from the moment it is granted. Its client is a newcomer, and may still get the seat that lapses.

**Cost.** None.

**Test.** `TestAnEdgeKnowsWhichOffersNeverConnected` in `edge`, which had expected the wrong answer for an offer that still waits.

**Review.** A model reviewer who did not write the change accepted the new answer in that test: the old one was the bug. Its other three offers are judged as before.

**Review.** A model reviewer who did not write the change also read the corrected verdict of the tester's script, and did not run it. The old one was wrong, since any newcomer may take the seat that lapses. The new one allows that one seat, and fails if there are more viewers than seats.
