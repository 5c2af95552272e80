# A crowd doubles on a path that its requests fill

Ids: none

State: fixed

Found by: the simulation's `tight-kickoff`, seed 3

**How it showed.** 726 viewers came in 2.1 s to a path of 8,470 packets a second. It lost up to a third of them for a second, and a few viewers had no picture within 3 s.

**Cause.** While bursts passed clear, the audience doubled with each round of feedback, whatever the requests took. It went from 100 to 198 while they took 4,000 packets a second, and they then rose to 6,800.

**Fix.** While requests take over half of what the path was seen to carry, an audience of over 50 grows by half in a round (`edge/overload/rush.go`). With about that seed's path and crowd, 7 seeds of 42 failed before, and none after.

**Tries that failed.** Pacing media lower during the loss left 6 of 42. Going by the requests' recent peak in place of their present rate made `sudden-kickoff` refuse in 9 seeds of 14, against 4.

**Cost.** Such a crowd may take another round or two to be seated. `sudden-kickoff` refuses in 11 seeds of 35, and did in 10.

**Test.** `TestAnAudienceDoesNotDoubleWhileRequestsTakeMostOfWhatWasSeen`.
