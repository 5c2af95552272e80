# An edge with a poor link is left late

Ids: none

State: open

Found by: [the schedules of unwell edges](../unwell-edges.md)

**How it showed.** An edge's link fell to between 30 and 50% of its load, with four to seven viewers. In about one seed of five, some viewers froze for 3.0 to 3.4 s, or newcomers were sent to the edge 5 s later.
At a loss of 10 to 15% each way, stock clients took over 5 s to leave in about one seed of 20, mostly without a freeze.

**Cause.** There are two. A keyframe that the edge sends about 1 s after the narrowing is lost, and the sender makes the next only 2 s later.
And the edge's calls to its backups wait in the same queue as its media. A hand-over then takes over a second, or the backups take the sessions over before any viewer has reported a loss. The edge is then empty, and has no evidence against itself until newcomers suffer.

**Options, not built.** The edge could stop all video to viewers who are missing frames anyway, which would free the link for its calls. Or the heir could begin at the cached keyframe where feedback proves that the viewer lacks a packet of it.

**Test.** `TestKnownIssues/an-edge-with-a-poor-link-is-left-late`.

**Newcomers freeze there too.** If the edge loses all its sessions to backups before a verdict, it looks healthy and empty. Newcomers are sent to it, rise to the top layer and freeze until it is found degraded.
In 2 of 60 seeds of `unwell-link`, and 1 of 60 on 14c28157, some then fail "no picture although there is room". That is not among the schedule's excuses, so a redraw can turn CI red.
Counting a lossy viewer whom a backup has taken as one that suffered should give the verdict in time. It has not been tried.
