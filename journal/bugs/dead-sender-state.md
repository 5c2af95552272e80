# A dead encoder was on air or standing by for 30 s

Ids: operator-3, operator-8, pages-7

State: fixed

Found by: a model tester (operator, pages)

**How it showed.** `drain` counted on a dead backup, and the stream went dark with no warning. A caster's crash and restart fired `SpillwayStandbyGone`.

**Cause.** The state was the sender's place in the cascade, which lasts as long as its session.

**Fix.** Operators see `stalled` after 3 s without media. A sender is a standby only once it has been heard since it became one. A drain counts only on a sender that was heard within 1.2 s.

**Cost.** A standby with rarer frames than that may draw a needless warning. A sender's own status is unchanged.

**Test.** `origin/stats_test.go`, and `TestDrainRisks` in `ops/status`.
