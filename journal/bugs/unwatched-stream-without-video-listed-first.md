# An unwatched stream whose video has not started can be listed first

State: fixed

Found by: a review of the subscription code

**How it shows.** A sender offers audio and video, but sends only audio. `GET /streams` lists its stream last while up to 8 streams are live.
With more, an edge that does not carry the stream lists it among those with audio and video, in the order of their names. So `booth` comes before `game`, in the place of the main picture.
An edge that carries the stream lists it last again.

**Cause.** The directory's `wire.Tracks` says whether audio has come and whether video was offered, but not whether video has come. `Node.liveStreams` takes the offer for the video.

**Fix.** `wire.Tracks.NoVideo` says so. It and `AudioOnly` now come from the same fields of a frame that an edge's cache reads.

**Test.** `TestAnUnwatchedStreamWhoseVideoHasNotStartedIsListedLast` in `internal/node`.
