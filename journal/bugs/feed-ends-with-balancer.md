# `feed.py` left the air when the balancer was down

Ids: senders-4

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** With haproxy down for 15 s, `feed.py` ended both healthy sessions after 3 s, and the picture stood until haproxy was back.

**Cause.** Three failed looks at the session counted as its end. Behind a balancer, all doors are one address.

**Fix.** The count begins again whenever the origin's RTCP has come.

**Cost.** None was measured.

**Test.** `TestGStreamerOutlivesEveryDoorWhileItsOriginIsHeard` in `e2e/encoders`.
