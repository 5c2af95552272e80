# A door said `full` in the name of an edge that was only measuring

Ids: none
State: fixed
Found by: `TestRoomIsBack10SecondsAfterAPathHasWidened`, at seed 42

**How it showed.** After a path had narrowed for a second, 2 of 360 viewers heard `full` at an edge that had room. They waited 4 s before they asked again.

**Cause.** The edge had a line for newcomers, and by its estimate no room for movers. It then reported fewer seats than viewers, and named no shortage. A door that answers for an edge takes that for a want of seats.

**Fix.** That report names the estimate, so the door says `measuring`.

**Cost.** None. Where the shortage is a confirmed bitrate or packet rate, such a refusal is rightly `full`, but its `limit` still says `seats`.

**Test.** That seed.
