# AAC with a spelled-out layout stayed silent after an outage of SRT

State: fixed

Found by: a model tester of recordings, HLS and the gateway (reel-4)

**How it shows.** A feed with AAC in 5.1(side), quad or 2.1 had no audio after its link was out for 3 s.

**Cause.** The muxer sends such a layout only in its first frame. A gap of over 2 s starts a new ffmpeg, which never saw it.

**The fix.** The reader of transport streams keeps the layout and puts it before each packet's first frame, [as RTMP's does](common-aac-was-silent.md).

**Cost.** One more copy of each such packet. Frames with a checksum or several blocks are left as they are, and a feed whose very first frame is lost has no layout to keep.

**Test.** `TestEveryPacketOfAACCarriesALayoutThatWasSentOnce`.
