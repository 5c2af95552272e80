# A sender that had renewed was shown with its old holder

Ids: state-6, access-4 of f187c207

State: fixed

Found by: model testers (state, access)

**How it showed.** Revoking the holder that `status` showed was confirmed, and ended nothing.

**Cause.** Only an edge was told of a renewal.

**Fix.** The origin is told too, and logs the change. `status` and the next webhook of a start or takeover have the new holder.

**Cost.** None. The session's other log lines, and the webhook of an end, keep the holder with which they began.

**Test.** `TestASenderIsShownWithTheHolderOfItsRenewedToken` in `node`.
