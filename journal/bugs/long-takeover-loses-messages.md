# A long takeover or a stalled sender lost confirmed messages

Ids: W14 and open-1 of 1483a7da

State: fixed

Found by: a model tester, with ffmpeg as both senders

**How it showed.** Viewers who stayed never got some messages that had 204, if the next sender took over 5 s to come. A sender that stalled until its session ended had the same effect, and so had the death of an only origin whose sender was silent.

**Cause.** A new publication repeated only the messages of the last 5 s, while the old origin went on confirming up to 64 for a frame that never came. Keepers had only the latest.

**Fix.** [A message is owed until frames on air have carried it](../owed-messages.md).

**A false `not-live`.** A door said that whenever no origin was on air and the edges listed no stream, though a sender had connected and its first keyframe was on the way. Origins now say that a sender is connected, and the post waits for it.

**Tests.** `TestEveryConfirmedMessageOutlastsItsSendersFaults` fails in 7 of its 16 seeds at 1483a7da, and in none of 200 now. `TestMessagesThatNoFrameHasCarriedOutlastTheOnlyOrigin` fails there too. `TestAPostIsNotToldNotLiveWhileASenderIsConnected` and `timed/delivery_test.go` are new.
