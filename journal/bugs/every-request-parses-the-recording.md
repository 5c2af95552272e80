# A long recording is slow to replay, and loses to a short one

Ids: soak-2 and soak-4 of 872eb005
State: fixed
Found by: a model tester, on the operator's tools

## How it showed

At 72 hours each request took 7 s, and some were refused. Beside a packager with 14 hours, a new one served its own 50 s as the whole replay.

## The cause

Each request parsed all five playlists, with one `Sscanf` an entry. A packager that took over 1 s to answer another counted as having nothing.

## The fix

A stream's writer and all requests share one reader, which parses only what has been appended. It knows a playlist again by its file and by the bytes of its last entry.
Another packager gets 6 s to answer, and 1 s once it has failed to.

## The cost

A recording stays in memory while it is written, and for 10 minutes or more after its last use: about 150 bytes a segment. A packager that hangs delays the replays that start in the next 6 s by that long. After that they go without it, as before.

## The test

`TestAReaderParsesOnlyWhatIsNewUnlessThePlaylistIsAnother` in `internal/packager/recording`, and `TestAPackagerThatIsSlowToMeasureItsRecordingIsWaitedFor` in `internal/node`.
