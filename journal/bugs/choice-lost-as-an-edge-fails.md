# A choice that is made just before an edge fails is lost

State: open

Found by: a review of the migration code

**How it shows.** A viewer unmutes a stream by `PATCH` and gets 204. Its edge fails at once. The backup goes on with the stream muted.
The player sends a choice only when it changes, so it does not put that right. A layer limit and a renewed token travel to the backup in the same way.

**Cause.** The edge answers before the backup knows. `Cover.Changed` sends the state with the pact's next renewal, so the window is a tick and up to 100 ms.
For an edge that is cut from its backup but not from the door, it lasts as long as that edge answers. A drain is not affected, since a hand-over carries the present state.

**Possible fixes.** Neither was tried. The edge could answer only once the backup has granted a lease with the new state, which helps every client.
Or our clients could send their choices and token again after a migration.

**Test.** `TestAChoiceMadeJustBeforeAFailureHolds` in `internal/node` is an expected failure.
