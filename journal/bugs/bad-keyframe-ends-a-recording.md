# One bad keyframe ends a recording

Ids: leads-1 of f187c207
State: fixed
Found by: a model tester, following up earlier leads

## How it showed

After one SPS that lacked its last byte, HLS answered `unsupported-codec`, and the recording had 240 of about 870 pictures. Nothing warned of it.

## The cause

Any frame's error was kept as the whole publication's. Nothing counted frames that became part of no segment. The cutter also passed over the frames between a loss and the next slot, since another packager may have begun that segment earlier.

## The fix

A frame that cannot be read is a loss on its own track. Each frame that no segment gets is counted, and raises the alert. The frames before the next slot make a segment that is recorded and not listed live. `status` warns of a live stream that cannot be recorded at all.

## The cost

That layer loses the group, and its live playlist begins again after it.

## The test

`TestAKeyframeThatCannotBeReadCostsOnlyItsGroup` and `TestEveryPictureAfterALossIsRecordedFromTheNextKeyframe` in `internal/packager/hls`. `TestAStreamThatCannotBeRecordedIsNamed` in `internal/packager`.
