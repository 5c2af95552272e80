# An edge that was only crowded emptied itself onto peers that were nearly full

State: fixed

Found by: a model, in `tidewater` at 880 and 900 viewers a core

**How it showed.** In two runs of six, one of the four survivors was short of processor time for a second, and was found degraded. Its viewers went to peers that were 85 to 90% busy, and 27 to 43% of the audience was lowered.

**Cause.** One free seat at a peer, counting those kept for failovers, was room enough for a verdict.

**Fix.** An edge whose viewers want three quarters of its processor is left only if its peers have newcomers' seats for all of them. Otherwise its own controller lowers layers.

**Test.** `TestACrowdedEdgeIsLeftOnlyForFreeSeats`. Those runs were not repeated for this change by itself.
