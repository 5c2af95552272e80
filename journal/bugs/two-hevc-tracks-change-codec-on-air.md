# A feed with several HEVC tracks changes its codec on air

Ids: feeds-4 of 69bb8d33
State: open
Found by: a model tester, with two x265 tracks on the default keyframe interval, by RTMP

**How it showed.** The stream went on air as HEVC, and turned to H.264 after 4 s inside the same HLS playlist. An ffmpeg that had joined showed 118 pictures and then nothing. A waiting viewer that decodes only H.264 was ended with `unsupported-codec` in those 4 s.

**Cause.** Rare keyframes show only after 3 s. The gateway holds back a feed of AV1 until then, and makes H.264 beside a lone HEVC track, but does neither for several. The packager keeps one rendition across the change.

**What was tried.** Nothing was built. Holding these feeds back too would give them [the drift of a commentary](commentary-drifts-beside-held-av1.md), so that should be mended first. The packager should also begin a new rendition at a change of codec.

**Test.** None is expected to fail on it yet.
