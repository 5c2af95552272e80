# The test of receipts had two seconds to spare

State: fixed

Found by: a model, who compared the tests' waits with their limits. It was never seen to fail.

**Cause.** `receipts.test.js` gave three keyframe requests 25 s in all. Its joins cause one every 10 s, so the third came after 22.8 s in Chromium and 23.2 s in Firefox.

**Fix.** The test is to tell a sender that gives receipts from one that is asked only every 32 s. So each request now has those 25 s, counted from the one before.
With a server that ignores receipts, it fails at the second request in both browsers.
