# The player's API took no account of a replay

State: partly fixed

Found by: a model tester of the pages (web-8)

**How it showed.** During a replay, `sound.muted` and `sound.volume` did nothing, and `goLive()` undid them. `replay()` after `close()` played unseen. A volume of 50 threw no `RangeError`. `state` was `reconnecting`.

**Cause.** A replay belongs to the `Player`, and the `Viewer` knew only that it had no session.

**Fix.** `Sound` keeps its settings in the replay's video while there is one, and refuses a volume outside 0 to 1. A closed player starts no replay.

**Still open.** `viewer.state` is `reconnecting` during a replay. No fix was tried, for lack of time. It needs a new state, which sites would have to learn.

**Test.** "a replay obeys the settings of the sound" in `e2e/browser/replay.test.js`, whose check of the state is expected to fail. `notices.test.js` checks the volume.
