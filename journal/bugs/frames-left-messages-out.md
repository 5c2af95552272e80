# Frames left out messages that had been confirmed

Ids: gateway-22 and leads-8 of f187c207

State: fixed

Found by: model testers of the gateway and timed data, and of earlier leads

**How it showed.** At one frame a second, 9 of about 50 confirmed messages reached no viewer. A viewer who kept changing between two layers, of which one left 0.1 s later, missed 5 to 7 of 320.

**Cause.** An origin kept 20 messages, whether or not a frame had carried them. A late layer carries a message in an earlier picture than the others do, and the keyframe at a change repeated only the latest. A standby likewise spent messages on frames that never went on air.

**Fix.** An origin keeps 128 messages, and answers 429 while 64 wait for a frame. A keyframe repeats every message that some running layer has not carried in an earlier picture (`timed.Writer`). The keyframes of a sender that is not on air repeat those of the last 5 s.

**Cost.** Another client that joins at such a keyframe gets those messages before the latest, unless it does as ours do. A stream with over 4 s between frames takes fewer than 10 messages a second.

Our clients show a newcomer only the last message of its first frame.

**Tests.** `TestANewcomerAtATakeoverGetsOnlyTheLatestMessage` in `internal/node`. `TestASlowStreamCarriesEveryMessageThatItConfirms` in `internal/node`, and `TestAChangeOfLayersLosesNoMessage` in `media/timed`.
