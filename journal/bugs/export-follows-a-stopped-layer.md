# An export follows a layer that has stopped

Ids: packager-4 of f187c207
State: partly fixed
Found by: a model tester, on recordings and HLS

## How it showed

The top layer stopped for 20 s. The export lacked 600 of 961 stored pictures, and reported success. A replay of that layer stood still.

## The cause

One layer was chosen for a whole take. A segment's entry did not say where its frames ended, since its last frame lasts until the next.

## The fix

Entries say how long the last frame is held. An export fills each pause of the best layer from the next, from that one's keyframe before the pause.
The replay still has the gap. It can list only whole segments, and a growing playlist may not change its entries, while a stopped layer's last segment is stored only when the layer returns. The cutter would have to close that segment first, alike at all packagers.

## The cost

Up to one group before a pause comes from the lower layer, and the picture's size changes within the file. In a recording of f187c207, up to 4 s after a layer stops may stay unfilled.

## The test

`TestAnExportTakesEachPictureFromTheBestLayerThatHasIt` in `internal/packager/recording`. `TestAReplayOfALayerThatHasStoppedGoesOn` there is expected to fail.
