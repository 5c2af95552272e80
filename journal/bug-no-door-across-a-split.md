# A newcomer in a split fleet was told of no door on the other side

Ids: zones-7

State: fixed

Found by: a model tester (zones)

**How it showed.** 15 s into a cut, 10 viewers were given a door on the side without the sender. None had a picture 15 s later. Those who had come earlier all played.

**Cause.** A refusal listed only doors that gossip had alive.

**Fix.** While its node takes the fleet for split, a door's `unavailable` to a viewer first lists one door that gossip has given up, and that is not drained. All 10 then played within 0.7 s.

**Cost.** If those machines are only off, waiting viewers spend turns on them. With one of three off, their slowest start took 2.3 s, and a page found its next stream after 5.0 s, against 2.1 and 3.8 s (one run each).
The door is picked at random among the absent, so it may be that of a node which died earlier.

**Test.** The simulation's schedule `split-newcomers`.
