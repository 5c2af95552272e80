# A small jump of both tracks left audio and video out of step

State: fixed

Found by: a model tester, by reading the gateway's clock

**How it showed.** Both tracks of an SRT feed with ffmpeg's default muxing jumped by 300 ms. The export's audio was then 300 ms late for good. 1483a7da, which believed both tracks, had them in step.

**Cause.** Each track judged a jump by the length of its own packets. The video was corrected, while the jump fitted into the 350 ms of a packet of audio. Slides had the same fault with the audio corrected, and so had any two tracks in a narrow band of sizes.

**Fix.** A track remembers its last few slips: packets that it believed, although they were not quite where it expected them. If another track jumps by as much at that time, it takes that track's offset. The same feed is now within 1 ms.

**Not taken.** Splitting audio into its frames would not help slides, and a burst's first frame is too late to look early. A higher threshold only moves the band.

**Limit.** A small jump of one track alone still looks like an uneven packet.

**Test.** `TestTracksStayInStepThroughAJumpOfAnySize` in `internal/ingest/clock`.
