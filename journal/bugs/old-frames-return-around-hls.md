# Old frames return around HLS

Ids: web-1, web-12 of f187c207
State: fixed
Found by: a model tester (pages)

hls.js seeks back when a playlist stops, and idle thumbnails kept their cover. Live playback now ignores seeks back, and idle covers turn black. The test makes the seek itself.
Test: `e2e/browser/old-frames.test.js`.
