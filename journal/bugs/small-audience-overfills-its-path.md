# An audience of under 50 overfills a path that is not stated

State: fixed

Found by: a control run for [the few that a narrowing has left](few-who-are-left-overfill-the-path.md)

**How it shows.** An edge had 45 stock viewers, and its path fell to 10 Mbit/s with a queue of 100 ms. Their lowest layers would have fitted. In both runs the path stayed full for the remaining 40 s, with freezes of up to 21 s.

**Cause.** The edge enforces no limit below `leastViewers`, since so few may share a link of their own. That leaves each viewer's own estimate.
We did not trace why that fails to keep them on their lowest layers.

**Fix.** From 13 troubled viewers on, a limit is [provisional](../unstated-links.md): it sets the pace and lowers layers, and refuses nobody.

**Test.** The schedule `narrows-under-a-few`, which showed freezes in 10 seeds of 12, and now in none of 30.
