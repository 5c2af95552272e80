# `check` passed a fleet whose encoder had died while it measured

Ids: rehearsal-13

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** It said "The fleet passes" up to 56 s after the primary encoder's death.

**Cause.** It judged the view from before the minute of measuring.

**Fix.** It gathers another view afterwards, drops a trail whose sender on air has changed, and fails a stream that has lost all its senders meanwhile.

**Cost.** One more survey.

**Test.** `TestACheckJudgesTheFleetAsItIsAfterItHasMeasured` in `internal/node`.
