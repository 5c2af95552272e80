# The check of a device fails healthy browsers

Ids: screens-6 of 46529776
State: fixed
Found by: model testers, in headless Chromium on real fleets

**How it showed.** It failed the browser's HLS on VP8 or with a wrong token, failed five steps on audio alone, and was green with no word of TCP. It gave false causes with `screens` and `max_layer`, ignored a new token, and promised to keep trying after it had closed its player.

**Cause.** The steps took it that the stream has video and HLS, and that the token allows all.

**Fix.** HLS is tried only on an index that a packager has just served, and otherwise gives the server's reason as "not tried". So does a start at a fleet that is full, busy or not live. A stream without video is judged by its audio. The start names TCP or TURN. A missing layer names the token among its possible causes, and a new fragment starts the check again. A result is green only if most steps have passed.

**Cost.** Two more requests.

**Tests.** `e2e/browser/check.test.js`. VP8 and a full fleet have no case there.
