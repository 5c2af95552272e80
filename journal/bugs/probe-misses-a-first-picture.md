# The stock hls.js test could miss a replay's first picture

State: fixed

Found by: a model tester, after the test had failed once with "the replay began at frame 1"

**Cause.** The fault was the test's. Its page played at once, and a timer looked at the video every 20 ms. A busy machine ran that timer after the first picture had gone.

**Fix.** For a replay, the page calls `play()` only once it has seen a picture. Live playing is as it was. The test's assertions are unchanged, and it now also judges the picture that stands before playing.

**Test.** On one core with six busy loops, 6 of 12 replays seemed to begin at frames 2 to 5. With the fix all 24 began at frame 0.
