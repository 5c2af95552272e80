# A ladder's ffmpeg was killed before an intra refresh could finish

State: fixed

Found by: a model tester of the gateway (gateway-3)

**How it shows.** After one SRT loss, a feed with intra refresh had no video for good.

**Cause.** A new ffmpeg yields nothing for a period of the refresh, and was taken for hung after 2 s. For HEVC none was started, since no entry point came.

**The fix.** An ffmpeg that reads its input has 15 s for its first picture. A feed with no entry point for 15 s is ended with that reason, so that its encoder starts afresh. HEVC does not begin at a recovery point, because it is unchecked whether every supported ffmpeg holds back the damaged pictures there.

**Cost.** HEVC with intra refresh loses 15 s and its connection after a loss.

**Tests.** `TestALaddersChildHasLongerForItsFirstPicture`.
