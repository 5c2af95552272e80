# A ladder holds three pictures back, which is 3 s for slides

State: open

Found by: a model tester of the gateway (gateway-21)

**How it shows.** At one frame a second, a new slide comes 2.9 s late, and its audio on time.

**Cause.** The second and third decoder threads and the deinterlacer each hold one picture.

**What was tried.** Nothing yet. One decoder thread may be too slow for large HEVC sources, and the frame rate is not known when ffmpeg starts. `sourceFormat` could start an ffmpeg with one thread and no deinterlacer once the source has proved slow.

**Test.** `TestALadderHoldsAtMostOneSlideBack`, which is expected to fail.
