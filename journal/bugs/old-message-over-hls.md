# An old message stayed over the video after a fall back to HLS

State: fixed

Found by: a model tester of the pages (web-5)

**How it showed.** After its edge died, a viewer played by HLS under the last score that WebRTC had brought. The menu still offered CC1, and the statistics named the dead edge.

**Cause.** The player drew these from its last session, whatever was playing.

**Fix.** It leaves all three out while HLS plays.

**Test.** "in HLS a live stream stands in for one that is not, and nothing from WebRTC is shown over it" in `e2e/browser/fallback.test.js`. It does not check the statistics.
