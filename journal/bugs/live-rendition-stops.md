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

Audio that has stopped for over 4 s is continued with silence, 2.5 s behind the video (`hls/quiet.go`). That is a run of its own, named for where it begins, and never recorded. Its bounds follow from positions, so packagers agree
while audio and video reach them within half a second of each other. Beyond that, one may list silence for a slot in which another has audio, under another name.
Silence from the origin was considered. It would send WebRTC viewers and the recording packets that no sender made, and hide a dead microphone from the origin's own checks.
Filling the hole within the audio's own run would give a name other bytes than the release before gives it.

## The cost

Without its layer, hls.js freezes for 6 s, and Chromium's own player stops with an error, also where the layer would have come back later. That part is open.
Without its audio, hls.js froze for 3.5 s, and then showed the rest of 40 s. It plays that much later afterwards.

## The test

`TestPlayersAreNotLeftWaitingForALayerThatHasStopped`, `TestLiveAudioThatHasStoppedIsContinued` and `TestPackagersAgreeOnTheSilenceOfAudioThatPauses` in `internal/packager/hls`.
