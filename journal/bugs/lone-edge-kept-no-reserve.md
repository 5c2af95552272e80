# An edge that was alone in its zone kept no reserve

Ids: rehearsal-6

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** Three edges in three zones had `--reserve-edges 1`, and filled up. After one's death, 3 or 4 of 15 to 18 viewers stayed `full`.

**Cause.** The reserve was worked out within a zone, whose last edge keeps none.

**Fix.** An edge keeps the greater of its zone's share and that of all the edges outside zones with `--zone-only`, which gossip now names.

**Cost.** In the tester's script those edges now admit 9 viewers. Zones of two or more equal edges keep what they did.

**Test.** `TestAnEdgeThatIsAloneInItsZoneKeepsRoomForTheOtherZones` in `control/fleet`.
