# No backup covers the sessions of a zone that is lost whole

Ids: N27 of f187c207

State: fixed

Found by: `faults/far-zones`

**How it showed.** The scenario keeps all seven promises, since its clients ask again. But it misses the threshold of 99% for sessions that a surviving backup covers, with 0%. A client that never asks again gets no more video.

**Cause.** An edge prefers backups in its own zone, and takes none that is over 120 ms away, because it must renew a lease of 300 ms with each.

**What might help.** A lease that grows with the round trip, for a second backup in another zone. That was not tried. The scenario's threshold was left as it is.

A model tester showed it with two zones under 1 ms apart, as history-15 of f187c207. There a backup in the other zone would not help. Each zone has a feed, and neither can tell the other's loss from a cut.
So either the owner goes on alone or the backup does, and [the panel](../arbiters.md) favours the owner. With arbiters in a third zone it would help, at the cost of a round trip between zones in every stock client's join.

**Fix.** [The second backup is in another zone](../lost-zones.md), with a longer term. Two zones alone still cannot do that, and `status` says so.

**Tests.** The schedules `zones-stock-clients` and `zone-is-lost`, and `faults/far-zones`.
