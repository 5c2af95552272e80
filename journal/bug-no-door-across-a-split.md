# A newcomer in a split fleet is told of no door on the other side

Ids: zones-7, last-3

State: open

Found by: model testers (the fixes to the fleet and the clients; the last fixes)

**How it showed.** 15 s into a cut, 10 viewers were given a door on the side without the sender. None had a picture 15 s later, though their reason was true. Those who had come earlier all played.

**Cause.** A refusal lists only doors that gossip has alive.

**A try that was undone.** In a split, each `unavailable` first listed one door that gossip had given up. All 10 then played within 0.7 s. But machines that have died look the same, and are commoner:
waiting viewers then spent their offers on dead doors, started up to 5 s after the sender, and some heard a false `door-busy` (last-3). Clients that ask a door which has never answered ever more rarely might serve both, and were not built.

**Test.** The simulation's known issue `newcomers-stay-on-their-side`.
