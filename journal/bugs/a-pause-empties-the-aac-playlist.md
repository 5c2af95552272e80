# A sender's pause empties the live playlist of AAC

Ids: wire-6
State: fixed
Found by: a model tester, on clients and connectors

## How it showed

After an outage of 2.6 s, the playlist fell from eight segments to one, and those that it had just listed gave 404.

## The cause

ffmpeg starts again after a pause of 2 s, and the hole in its output was taken for frames that the packager had lost.

## The fix

A hole in AAC is a loss only if Opus has had one. Otherwise it is filled with silence or listed as gaps, as in Opus.

## The cost

None.

## The test

`TestAPauseOfTheSenderTakesNothingOffThePlaylistOfAAC` in `internal/packager/hls`.
