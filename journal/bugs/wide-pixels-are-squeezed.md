# Wide pixels were shown squeezed

State: fixed

Found by: a model

**How it showed.** A 16:9 feed of 720x576 played at 5:4, and nobody was told.

**Cause.** Browsers ignore H.264's aspect ratio in WebRTC, and the gateway passed the video on.

**Fix.** The gateway converts video whose pixels are over 3% from square, and warns if it cannot. A WHIP sender's video is still shown as it is coded.

**Test.** `TestIngestConvertsWhatBrowsersCouldNotPlay` in `e2e/encoders`.
