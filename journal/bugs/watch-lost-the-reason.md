# `Watch` returned a dead door's error in place of the refusal

Ids: access-17 of f187c207

State: fixed

Found by: a model tester of access

**How it showed.** With the only edge dead, viewers without `Wait` got "connection refused" from a door that they had never named.

**Cause.** The viewer ended with its last failure.

**Fix.** It ends with the last refusal since its last session, if there is one.

**Cost.** None.

**Tests.** `TestWatchReturnsARefusalAndNotALaterDoorsSilence` in `internal/node`.
