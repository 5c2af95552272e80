# No alert came when one of two encoders behind gateways died

Ids: rehearsal-4

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** The event rested on one encoder, and nothing fired within 80 s.

**Cause.** `StandbyGone` counted sessions, and the remaining gateway's second session stands by too.

**Fix.** The election knows whether a standby is a twin of the sender on air. `spillway_spare_senders` counts the others, and the alert also fires when that falls to zero.

**Cost.** One more series for each stream at an origin. Two connections of an encoder that gives no `twins=` count as two encoders.

**Tests.** `TestATwinOfTheSenderOnAirIsNoSpare` in `internal/node`, and `deploy/alerts_test.yml`.

**A false alert that this caused** (drains-4, by a model tester). An origin of 0.8.0 counts no spares, so the alert fired in an upgrade although a standby was well there. The rule now takes such an origin's standbys for spares, and `alerts_test.yml` has the case.
