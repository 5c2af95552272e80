# Two drains in a row cost a stream with sound a whole group

Ids: ledger-4

State: fixed

Found by: a model tester (the core, with a record)

**How it showed.** Go viewers of two streams lost 60 pictures of one, if their second edge was drained before that picture had changed over.

**Cause.** The second session brought that stream's sound and no picture, so the stream counted as sound alone. The third edge was asked to start after that sound, past the keyframe at which the first had stopped.

**Fix.** Sound is alone only if neither session brings the picture.

**Cost.** None.

**Test.** `TestANewSessionsSoundDoesNotPassAPictureThatTheOldOneBrings` in `client/viewer`.
