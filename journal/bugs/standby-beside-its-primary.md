# A standby shares its primary's origin, and nothing says so

State: fixed

Found by: a model tester of the runbook (night-4)

**How it showed.** With the runbook's encoders, an origin's restart put both senders on the other origin. There was no warning, and that origin's next fault stopped all video for 31 s.

**Cause.** The runbook's encoders lacked `apart`, and a standby counted wherever it was.

**Fix.** The runbook gives `apart`. `status` warns, and `SpillwayStandbySharesOrigin` fires, if one of several origins has a stream's sender and all of its standbys.
Placement has not changed: while one origin is down, a sender without `apart` is rightly given the other.

**Cost.** With `apart`, a primary waits for its origin to return.

**Test.** `TestStatusWarnsOfAStandbyAtItsPrimarysOrigin`, and a case in `deploy/alerts_test.yml`.
