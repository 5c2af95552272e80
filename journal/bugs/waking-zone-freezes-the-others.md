# A zone that wakes freezes the other zones' viewers

State: open

Found by: the lab, in both runs of [500,000 viewers](../half-a-million.md) that did not collapse

**How it showed.** From 0.6 s after the stopped zone was woken, viewers at the other zones' edges froze: 37% of them in the second run, and for 0.4 to 1 s in those that we looked at. Two seconds after the waking, 13 edges were degraded in one run and 27 in the next.
They handed all their viewers over. The pilot with 18 edges showed none of this.

**Cause.** Not traced.

**A wrong guess.** We blamed the burst in which every edge asks the returned ones to stand by again, and paced that at 250 sessions a second. The next run was no better.
Its records also show that sessions with no backup in that zone froze at least as often as those with one: 42 to 46%, against 28 to 38%. The pacing is in commit d4d085d8.
What all sessions share is the feed, and arbiters in the zone that woke, so look at the relays and at `ReviewPacts` next.

There is no expected failure.
