# Two common forms of AAC went on air silent

State: fixed

Found by: a model tester of the gateway (gateway-8, gateway-9)

**How it shows.** AAC in 5.1(side), quad or 2.1 by RTMP, and AAC in LATM by SRT, gave no audio. The log said that ffmpeg hangs.

**Cause.** ffmpeg was not told what the audio is. The RTMP library drops a layout that the sequence header spells out. A probe of 32 bytes does not find LATM.

**The fix.** The gateway copies that layout from the header's bytes to before each frame, and gives LATM its decoder and a probe of 1,000 bytes. The decoder alone mended a stereo feed, but ffmpeg found no stream in a mono one.

**Cost.** About 8 bytes more for each such frame into ffmpeg. Audio that ffmpeg cannot decode for another reason still only fills the log.

**Tests.** `TestAACFramesCarryALayoutThatHasNoNumber` and `TestAACInLATMIsConverted`.
