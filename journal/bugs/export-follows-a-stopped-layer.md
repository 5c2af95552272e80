# An export follows a layer that has stopped

Ids: packager-4 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

The top layer stopped for 20 s. The export lacked 600 of 961 stored pictures, and reported success. A replay of that layer stood still.

## The cause

One layer was chosen for a whole take. A segment's entry did not say where its frames ended, since its last frame lasts until the next.

## The fix

Entries say how long the last frame is held. An export fills each pause of the best layer from the next, from that one's keyframe before the pause.
A replay lists another layer's segments once its own are 6 s overdue. A growing playlist may not change its entries, and a stopped layer's last segment is stored only when the layer returns. So the recorder marks that segment as late, and replays leave it out.
A first try worked out from the segments' times which had come late. That failed, since the segment before a lone last frame is late too.

## The cost

Up to one group before a pause comes from the lower layer, and the picture's size changes within the file. Where the layers' keyframes differ, a replay holds a picture until the stand-in's next. In a recording of f187c207, up to 4 s after a layer stops may stay unfilled in an export, and a replay holds the picture until the layer returns.

## The test

`TestAnExportTakesEachPictureFromTheBestLayerThatHasIt`, `TestAReplayOfALayerThatHasStoppedGoesOn` and `TestAGrowingReplayGoesOnWhenALayerStopsAndChangesNoEntry` in `internal/packager/recording`.
