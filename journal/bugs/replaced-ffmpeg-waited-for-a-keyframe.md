# A conversion's next ffmpeg waited for a keyframe

State: fixed

Found by: a model tester

**How it showed.** A feed had a keyframe every 10 s, and was converted for that. Its ffmpeg was killed 9 s in, and the video froze until the source's next keyframe. A kill 4 s in would have frozen it for 6 s.

**Cause.** The converter dropped its pictures since the keyframe as soon as a child had begun with them, in case they failed it. So within the group of a takeover or of a replacement, no further child could begin.

**Fix.** It drops them only once that child has yielded nothing, or has been too slow. Three kills in 7.4 s then lost 3, 12 and 18 pictures of that feed, with the pauses between children.

**Test.** `TestOnlyPicturesThatHaveFailedAChildAreKeptFromTheNext` in `internal/ingest/ffmpeg`.
