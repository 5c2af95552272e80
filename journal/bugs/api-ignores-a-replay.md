# The player's API took no account of a replay

State: fixed

Found by: a model tester of the pages (web-8)

**How it showed.** During a replay, `sound.muted` and `sound.volume` did nothing, and `goLive()` undid them. `replay()` after `close()` played unseen. A volume of 50 threw no `RangeError`. `state` was `reconnecting`.

**Cause.** A replay belongs to the `Player`, and the `Viewer` knew only that it had no session.

**Fix.** `Sound` keeps its settings in the replay's video while there is one, and refuses a volume outside 0 to 1. A closed player starts no replay.

`viewer.state` is that of the replay while there is one, so sites need learn no new state.

**Test.** "a replay obeys the settings of the sound" in `e2e/browser/replay.test.js`. `notices.test.js` checks the volume.
