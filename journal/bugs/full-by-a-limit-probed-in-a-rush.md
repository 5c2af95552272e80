# An edge said `full` by a limit that it had probed only under a crowd's requests

State: fixed

Found by: seeds 1 and 3 of the simulation's `cold-movers`

**How it showed.** 185 and 229 of 420 viewers heard `full` from an edge with 107 and 85 viewers. Its path carried 3,500 packets a second, and its limits were 3,118 and 2,546.
The path was dropping packets at that moment, but because of the refused viewers' own requests. In seed 3 it was about half used two seconds later.

**Cause.** A limit counted as confirmed once a probe had found the path full. But a crowd's requests keep a path overflowing, so any probe finds it full, however low the limit is.
In other seeds the edge confirmed limits of about half the path in that way. The check that the path is used up counts the requests too, so it passed.

The rule is old. At 14ed9b3f none of 16 seeds said `full`, and at 5cb9ad77 two did, which is too few to tell a cause from chance. The edge now keeps more of its viewers in this schedule,
22 to 107 at the end where it was 17 to 57, and that may bring it to a probe sooner. The difference was not traced to one commit.

**Fix.** A learnt limit gives `full` only after it has once been confirmed while requests took no more than half of it. Until then the viewer hears `measuring`. No limit or room changes.

**Not built.** Asking for that again after every cut would be stricter, but would change the answer in floods at paths that were measured long before.

**Cost.** An edge that first meets its limit in a rush says `measuring` for as long as the rush lasts. A viewer who is failing over asks again sooner after that than after `full`, so the requests ease off later.

**Test.** `TestALimitThatWasProbedOnlyUnderACrowdsRequestsIsAnEstimate` in `internal/edge/overload` fails without the fix. Seeds 1 to 8 of `cold-movers` no longer say `full`.

**Also seen.** The simulation compares a refusal with the layout's path, which has no limit in this schedule, and not with the narrow one that the schedule sets. So it would take a true `full` here for a false one too. That check is unchanged.
