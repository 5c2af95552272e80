# A fast sender shifts a stream's later times

Ids: packager-18 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

After a file of 90 s was sent at ten times real time, the next sender's times were 81 s ahead. `export --from --to` wrote none of the pictures that were asked for.

## The cause

A position on the timeline was taken for the time of day. The timeline may never go back, so it keeps any lead.

## The fix

The packager measures the lead against its clock, and stores it with each segment. Replays and exports go by that.
All packagers must give the same text for one live playlist, so none can date it by its own clock. The index therefore puts the lead into the playlists' addresses, as `ahead=`. It does not with `continuous=1`, which our player sends: that takes the dates for the timeline when it changes between HLS and WebRTC.
Letting a break use up the lead would not do: 56 s would be left in this case. The timestamps in the media keep the lead.

## The cost

A recording's times follow the packager's clock where the two differ by over 2 s. A live player keeps the correction with which it joined.

## The test

`TestAClipIsChosenByTheClockAfterASenderThatWasTooFast` in `internal/packager/recording`. `TestALivePlaylistGivesTheTimeOfDayWhenTheTimelineIsAhead` in `internal/packager/hls`, and `TestALiveIndexCorrectsTheDatesOfATimelineThatIsAhead` in `internal/packager`.

## Review

A model reviewer who did not write the change read a proposed replacement for the find's script, which judges the recording's dates and the export instead of the times in the media. It is a fair test of what is fixed. It does not look at live playlists, so it cannot close the find.
The script as it stands still fails, since it takes the media's timestamps for the time of day.

**Review.** A model reviewer who did not write the change read the new form of `TestALivePlaylistGivesTheTimeOfDayWhenTheTimelineIsAhead`, which was an expected failure. It applies the correction itself, so alone it proves less. With the test of the handler, which allows no error at all, it is as strict.
