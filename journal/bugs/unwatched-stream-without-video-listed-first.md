# An unwatched stream whose video has not started can be listed first

State: open

Found by: a review of the subscription code

**How it shows.** A sender offers audio and video, but sends only audio. `GET /streams` lists its stream last while up to 8 streams are live.
With more, an edge that does not carry the stream lists it among those with audio and video, in the order of their names. So `booth` comes before `game`, in the place of the main picture.
An edge that carries the stream lists it last again.

**Cause.** The directory's `wire.Tracks` says whether audio has come and whether video was offered, but not whether video has come. `Node.liveStreams` takes the offer for the video.

**Possible fix.** Add that flag to `wire.Tracks`, from the frames' `Alone`. It was not tried, since it changes the messages between nodes.

**Test.** `TestAnUnwatchedStreamWhoseVideoHasNotStartedIsListedLast` in `internal/node` is an expected failure.
