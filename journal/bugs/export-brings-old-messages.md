# An export that was sent again brought its old timed messages

Ids: wire-3 of bee984ae

State: fixed

Found by: a model tester of the clients and connectors

**How it showed.** An export of a game was published under another name with `ffmpeg -c copy`. Its viewers got all of the game's scores, although nothing was posted to that stream.

**Cause.** Recordings keep the messages in their frames, and origins passed on every SEI unit of a sender.

**Fix.** The H.264 recutter drops units with our UUID, so only the origin's writer puts them in.

**Cost.** A back end that wants the scores in a rerun must post them again.

**Test.** `TestASendersCopiesOfTimedMessagesAreLeftOut` in `h264`.

**Review.** A model reviewer who did not write the change read the move of `timed_test.go` to an external test package. Only names changed.
