# A host that stalled made an edge send viewers away

State: fixed

Found by: a model, with shaped links on a virtual machine whose host took much of its time

**How it showed.** The edge's link was stated, and 77% in use. The whole machine, with the shaper and the viewers, ran slowly for about half a second. The edge took its link for about half of its rate, and sent 35 to 55 of 106 viewers away.
That happened in the same tenth of a second in two separate runs.

**Cause.** The waits grow as they do behind a queue, and what arrives meanwhile is taken for the link's rate. The edge shed 0.4 s after that cut, and probed only after 1.2 s.

**Fix.** `edge/overload/retry.go`. When a cut leaves too little for the lowest layers of viewers whom the path has carried, the edge sends at 1.3 times those layers for 0.2 s, from 0.2 s after the cut. Nobody loses a seat until the feedback on that has been judged.
A path that has recovered raises the limit by that feedback, as after any probe. A crowd's requests, or a path that is known to be shaped, get no retry.

We did not build the earlier idea, which was to disregard feedback after a late sample. A host that steals time in short slices makes no sample late, and one that always does would never find a limit.

The schedule slows the link to between a quarter and a half for 0.4 to 0.6 s, on stated and unstated paths. Before, 32 of 40 seeds failed, nearly all by sending 6 to 37 of about 60 viewers away. Now 1 of 200 does. It was not tried on a real host that stalls.

**Cost.** On a path that has truly narrowed, it overflows for 0.2 s more, and shedding comes about half a second later. A stall that outlasts the retry still sheds, and [stock players are then only paused](an-estimate-ends-stock-players.md).

**Test.** The schedule `full-host-stalls`.
