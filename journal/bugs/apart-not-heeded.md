# `feed.py` did not wait for an origin, and the publish page left `apart` out

Ids: none

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** The manual says that a sender with `apart` waits for an origin. `feed.py` gave that session up at the first 503, and went on with its backup alone. The publish page did not pass the key on.

**Fix.** `whip.py` repeats the offer every second, and the page passes the key. **Cost.** The examples no longer exit at a 503.

**Tests.** `TestAFeedWaitsForAnOriginWhileItsOtherSessionPlays` in `e2e/encoders`; "a publish page passes a standby's settings on" in `e2e/browser/publish.test.js`.
