# A session could add streams for ever

Ids: accounts-1

State: fixed

Found by: a model, reading the code

**How it showed.** A session whose offer had `a=spillway-lines` could add any stream of its broadcast for as long as it lived.

**Is that wrong?** The manual says that expiry "does not end a running" session, and that a viewer with a ticket may use its token for 6 hours more. In those hours `replaces=` has always given it other streams, so adding them gives nothing new. After them the player "keeps only the session that it has", and there a late line gave access that the manual denies. So did one after the token's secret had been removed.

**Cause.** The session's URL was the only authority for a `PATCH`, and the edge never learns a token's expiry.

**Fix.** A door checks the token of a `PATCH` that names streams, with the grace of a move, and passes its fingerprint on. The edge adds a line only if that is the session's own.

**Not taken.** Sending the expiry with every offer and lease. That would lengthen the messages of every session, and would miss a removed secret.

**Cost.** One check of a token, and 30 bytes between nodes, for each such `PATCH`. Both of our clients sent the token already.

**Test.** `TestAStreamIsAddedOnlyWhileTheSessionsTokenCouldMoveItsViewer`. `TestChoicesThatASessionRefuses` now sends its token.
