# Stock viewers got delta frames without their references during ICE restarts

State: fixed

Found by: a model tester's campaigns at bee984ae, five times in about 9,000 viewers

**The fault was the test client's.** The edges kept P1.

**Reproducing it.** The campaign's Pion viewers restarted ICE three to seven times a second in all, with up to 2 s between the offer and its request, while edges were killed, drained and paused.
A tap at the router noted the header of every video packet that left an edge. Six campaigns had 72 reports in 2,444 restarts. Two without restarts had none, in 174 jumps.

**Cause.** Pion closes its sockets as it makes the offer, so it loses all that is sent until the restart ends. If its edge fails meanwhile, or hands it over as unreached, the backup jumps the sequence numbers and begins with a keyframe.
That keyframe goes to the closed port. The test client took a jump of over 3,000 for a migration, and demanded a keyframe next. It did not count the jump as a loss, as it did a smaller gap.

| Reports | What the tap showed |
|---|---|
| 71 | A jump during a restart. The new edge had begun with a keyframe's parameter sets, and sent them to the old port |
| 1 | The same at a track's very first packets, where there is no earlier number to show a loss |

Any loss at a track's start or just after a jump gives the same report, which would explain the fifth case. Its record is lost.
The frames never pass for whole: their numbers do not follow the last keyframe that the viewer has, so a receiver waits for the next one, or asks for it.

**Wrong guess.** That a hand-over during a restart went on with a delta frame under jumped numbers. `Place.Last` is cleared whenever the numbers jump, and no tapped packet showed otherwise.

**Test.** The schedule `migrate-unheard` loses all that a backup first sends, and holds both the edge's wire and the viewer's decoder to P1.

**Review.** A model reviewer who did not write the change found the verdict sound. At a jump the client clears its own note of a loss, so it reports frames that it has itself kept from its decoder.
It needs no ICE restart: with the backups' first 40 video packets dropped after a kill, 24 of 24 viewers made that report, and 0 of 24 without the loss. So the fifth case fits, but without its record that stays an inference.
