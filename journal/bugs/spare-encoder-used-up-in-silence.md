# No alert came when one of two encoders behind gateways died

Ids: rehearsal-4

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** The event rested on one encoder, and nothing fired within 80 s.

**Cause.** `StandbyGone` counted sessions, and the remaining gateway's second session stands by too.

**Fix.** The election knows whether a standby is a twin of the sender on air. `spillway_spare_senders` counts the others, and the alert also fires when that falls to zero.

**Cost.** One more series for each stream at an origin. Two connections of an encoder that gives no `twins=` count as two encoders.

**Tests.** `TestATwinOfTheSenderOnAirIsNoSpare` in `internal/node`, and `deploy/alerts_test.yml`.
