# The player takes ten times the bytes that it shows

Ids: screens-1, screens-5 and screens-10 of 46529776
State: fixed
Found by: model testers, in headless Chromium on real fleets

| How it showed | Cause | Fix |
|---|---|---|
| A video that was styled to a layer's very size got the top layer for good | A size equal to the pictures' was taken for an unstyled video | In that case the page lays the video out once as if its pictures were larger, with `contain-intrinsic-size`, and sees whether it follows |
| During HLS, a small or hidden player got the top layer | Only the quality menu reached hls.js | The size does too, and hidden video gets the lowest layer |
| A frame with `visibility: hidden` got full video | Styles were read only within the frame | The frames of the same origin around it are read too. Another origin's is unseen after 20 readings in which the browser has drawn nothing |

**Cost.** One more layout when a video's width changes to that of its pictures. Hidden HLS still has video, since an index has no variant without it. The rule for another origin's frame was seen to work in Chromium. It is off in a browser that does not tell of its picture-in-picture, such as Firefox.

**Tests.** `e2e/browser/exposure.test.js`, the last test of `e2e/browser/fallback.test.js`, and `web/test/fallback.test.js`.
