# A feed's stall of over 2 s made the gateway kill a healthy ffmpeg

Ids: wire-7 of bee984ae

State: fixed

Found by: a model tester of the clients and connectors

**How it showed.** An AAC feed's connection was held for 2.2 s. In 9 of 15 stalls ffmpeg was replaced as hanging, which left silences of up to 3.2 s.

**Cause.** ffmpeg yields a packet only once later ones have come. The gateway timed one from before the stall, and the backlog then brought all of its followers at once.

**Fix.** A child has at least 1 s from the moment at which enough packets have followed.

**Cost.** A child that hangs on a track of under 24 packets a second is replaced up to 1 s later.

**Test.** `TestAChildHasTimeForTheBacklogOfAStalledFeed` in `ffmpeg`.
