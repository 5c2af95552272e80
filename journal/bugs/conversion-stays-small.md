# A conversion that was made smaller stays so

State: open

Found by: a model tester

**How it showed.** Nine busy loops shared the gateway's three cores for 3 s while it converted 1080p30. The video lost 63 pictures, and had 720 lines for the rest of the feed. All that time `status` said that the gateway "cannot keep up".

**Cause.** A route's `mostLines` only falls. Neither does a conversion that `--convert-cores` has made smaller claim the cores that another gives back, unless its source changes shape.

**What was done.** The report now says that the gateway could not keep up, and that the size stays until the encoder reconnects. A trial of the full size was not built. Each one that fails would freeze the video for 2 s, so it needs a measure of the spare cores first.

**Test.** `TestIngestReturnsToTheFullSize` in `e2e/encoders` is expected to fail.
