# The test of receipts had two seconds to spare

State: fixed

Found by: a model, who compared the tests' waits with their limits. It was never seen to fail.

**Cause.** `receipts.test.js` gave three keyframe requests 25 s in all. Its joins cause one every 10 s, so the third came after 22.8 s in Chromium and 23.2 s in Firefox.

**Fix.** The test is to tell a sender that gives receipts from one that is asked only every 32 s. So each request was given those 25 s, counted from the one before.
With a server that ignores receipts, that failed at the second request in both browsers. It was [looser than it had to be](loosened-checks.md#the-review-of-the-changes-since-1e3d747d), so the second and the third now share 25 s.
