# A drain dropped the messages in the player's buffer

Ids: feed-8 of 872eb005

State: fixed

Found by: a model tester of the clients and connectors

**How it showed.** With a playout delay of 500 ms and no migration, our player missed 24 messages in 8 moves.

**Cause.** It shows the new session at its first frame, while the old one still has frames in its buffer. Their data went with them.

**Fix.** Whenever a picture lets go of a line, it fires that line's data up to where the next one begins. Doing so only as the new line is shown still lost 22 messages, since the old session is usually let go before that. Waiting for the old buffer would only skip as many of the new session's frames.

**Cost.** Those events come early by up to the playout delay, as the picture does.

**Test.** The last of `e2e/browser/timed-data.test.js`.
