# Stock HLS players freeze when a layer or the audio stops

Ids: packager-5 of f187c207
State: partly fixed
Found by: a model tester, on recordings and HLS

## How it showed

A standby with one layer took over from a primary with three. hls.js froze for good, with no fatal error.

## The cause

A rendition's playlist moves only when it gets a sample, and a stale one was served as live.

## The fix

A layer that is 6 s behind another answers 404, and hls.js then changes layer. The same was tried for the audio, but hls.js reported no fatal error, and stayed frozen.
Continuing a live playlist with a stand-in or with silence was not tried. Packagers would have to agree on where that begins and ends, and the order in which they get different tracks may differ. Silence that is listed too soon would also take the place of sound that is only late, in the recording too.

## The cost

hls.js freezes for 6 s. Chromium's own player stops with an error, also where the layer would have come back later.

## The test

`TestPlayersAreNotLeftWaitingForALayerThatHasStopped` in `internal/packager/hls`. `TestLiveAudioThatHasStoppedIsContinued` there is expected to fail.
