# Closing a segment races with a playlist

Ids: none; it was in f187c207
State: fixed
Found by: Go's race detector

## How it showed

It reported a race between `cutter.closeSegment` and `Entry.Append`.

## The cause

A request writes its playlist's text without the stream's lock, from the segment's own list of parts. Closing the segment changed that list in place.

## The fix

Closing makes a new list.

## The cost

One small allocation for each segment.

## The test

`TestClosingASegmentLeavesAnEarlierPlaylistUntouched` in `internal/packager/hls`.
