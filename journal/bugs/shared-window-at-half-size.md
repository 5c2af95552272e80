# The publish page sent a small window at half its size

Ids: watch-4

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** Viewers of a shared tab of 700x656 got 350x328 at best, in 2 starts of 3, and after a large window was made small.

**Cause.** The page fixed three layers once, by a size that the screen did not have. Chromium sends only two of so small a picture, and leaves out the last.

**Fix.** The page keeps its layers to the picture's present size, and turns the spare ones off. The script then had the full size in 3 starts of 3, and after shrinking.

**Cost.** Keyframes, when a window passes one of the two sizes. A window that starts small gains no layer by growing until the next session.

**Test.** `the layers follow a shared window` in `web/test/signalling.test.js`, with a scripted sender. No test of the project captures a real screen.

**Faults of the first form.** Firefox sends all its layers at any size, so each change only stopped its viewers for about a second. The page now changes nothing while the largest layer flows. And a window that grew kept the bitrate of the size at which it had gained a layer; the bitrates now stay as they began. Neither was run again in Firefox.
