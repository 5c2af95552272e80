# Chromium's own HLS player gets one muxed playlist

## The problem

A bare `<video>` in Chromium plays HLS by itself. With a playlist each for video and audio it had three faults: its audio was [out of step](bugs/native-player-is-out-of-step.md),
it [went back](bugs/native-player-goes-back-after-a-pause.md) after a break, and it [failed](bugs/native-player-loads-before-it-plays.md) if it had loaded before it played.
All three come from its handling each playlist apart, or from a reload that brings nothing new.

## What was tried

Each run had eight players of Chromium 156, which joined a second apart, on a busy machine. The pauses were of 5 s and 3 s, of both tracks, with keyframes 1 s into each slot.

| Design | After the pauses | With `play()` up to 7 s late |
|---|---|---|
| Separate playlists, as before | 2 went back 22 s, and 4 stopped with an error | 4 failed, and 1 went back 10 s |
| Muxed, and every playlist request waits for a new segment | 2 went back 6 to 12 s, and 2 stopped | The one test passed |
| Muxed, and only a reload with the current entity tag waits | 2 went back 14 s, and 2 stopped | 1 failed |
| The same, with silence wherever a segment lacks audio | None of 24 went back or stopped, with AAC or with Opus | None of 8 failed |

- **Muxing alone** put the audio in step: 0.08 s behind the video with Opus, against 1.10 s. It did not cure the step back, as we had guessed it would. The AAC encoder keeps its last frames during a pause, so a segment's audio ended before its video, and a picture could again lie exactly at that end.
- **Holding every request** made players stall every few seconds after a break. This player reloads only about once in a target duration, so it usually comes when a newer segment is there already, and then waited for yet another.
- **The entity tag** tells a reload from a first request with no state and no address for each viewer. It needs `max-age=0`. The failure in the third row was of two elements with one address; the last row's page gave each its own.
- With keyframes at the slots' starts, and with changes of sender, none of 8 went back in either design.
- **AAC parts that are one sample shorter** had worked before, but change the recorded bytes and leave the other faults. They were not tried again.

## The choice

A muxed segment is made on request from the files that its name lists. Nothing more is stored, any packager that has those files gives the same bytes, and a cache keeps one copy.
The player has no `audioTracks`, so it loses nothing with the commentaries.

It costs a second copy of each segment in a cache, and a segment's remuxing for each request that reaches the packager. Opus is cut at the slots' starts, so without ffmpeg a muxed segment is whole up to 2 s later than its video.
Safari's own player keeps the separate playlists, with their parts.

**Review.** A model reviewer who did not write the change read the tests that it altered. Those of the player's start now read the playlist that this player gets, and are as strict. `TestOpusIsCutWhereTheVideoIs` was an expected failure, and its successor checks every sample.
The two expected failures about a sample at an end became one, which checks the second only once the first is mended. The muxed test passed without the silence at a segment's end, and has a case for that now.
Safari sends no `Sec-CH-UA-Mobile`, and a test holds such a player to the ordinary playlists. [The start had more faults](bugs/native-player-fails-at-its-second-join.md).
