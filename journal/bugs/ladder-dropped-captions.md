# A ladder dropped captions

State: fixed

Found by: a model tester of the gateway (gateway-6)

**How it shows.** At 59.94 frames a second, none of 20 lines on CC3 arrived, and CC1 was over 1.6 s late.

**Cause.** The captions were left to ffmpeg. The figures fit the queue in its deinterlacer, which passes on one pair for each picture at that rate.

**The fix.** The gateway takes each picture's captions out before ffmpeg, and puts them into each layer's picture of the same timestamp.

**Cost.** One more copy of each picture that has captions. Those of AV1 are still left to ffmpeg.

**Tests.** `TestEachPictureOfALadderKeepsItsCaptions` and `TestCaptionsOfEachCodecBecomeTheSameUnit`.
