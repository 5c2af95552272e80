# A layer of one frame a second counted as stopped

Ids: media-17, field-9

State: fixed

Found by: a model tester (media, field)

**How it showed.** A viewer that asked for such a layer was kept on a higher one, and the sender was asked for keyframes throughout.

**Cause.** `Track.Running` allowed 700 ms, whatever the layer's rate.

**Fix.** It allows for the layer's last frame time, up to 2 s, and for 2 s after its first frame.

**Tries that failed.** Using the interval that the bitrate is measured with: that grows from 250 ms, and a viewer who came at the start got a second of the higher layer.

**Cost.** A slow layer that does stop is left that much later. One with frames over 2.35 s apart still counts as stopped.

**Test.** `TestALayerOfOneFrameASecondRuns`.
