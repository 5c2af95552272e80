# ffmpeg was dark for 6 s after its NAT changed address

Ids: frames-7

State: fixed

Found by: a model tester (the fixes to senders' frames)

**How it showed.** No frame came until ffmpeg's next connectivity check, up to 5 s later, and then a keyframe.

**Cause.** Packets from an address that had passed no check were dropped unread.

**Fix.** RTP from an unknown address is offered to the senders that have used its SSRC, and is taken if it is authentic and new. That address is sent nothing, and is no sign of life, until it passes a check.
The script gives 100% of the frames.

**Cost.** Until that check, requests for repairs go to the old address. Whoever knows a sender's SSRC can make the origin try to open packets from any address.

**Test.** `TestOnlyASenderIsHeardFromANewAddressBeforeItsNextCheck` in `internal/rtc/transport`.
