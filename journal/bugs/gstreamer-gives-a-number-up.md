# After a short silence, GStreamer shows a damaged group

Ids: decoders-3 of 202fe6f4
State: partly fixed
Found by: a model tester, who judged the clients by real decoders

**How it showed.** On a link without loss, an edge or a sender stood still for half a second. GStreamer 1.22 then showed about 40 damaged pictures of H.265 each time, and in H.264 with several slices up to 60.

**Cause.** With NACK on, its jitter buffer expects the next number at the usual time, asks for it, and gives it up after 200 ms. It then drops the first packet of the next frame as late, and decodes the rest.

| What the edge does after a silence | Damaged pictures of H.265 in six pauses |
|---|---|
| Nothing | 246 |
| Skips 16 numbers | 10 |
| Skips one | 0, but a viewer that has not given it up would take that for a loss |
| Sends padding under the next number, if the viewer has asked for that | 0, also in H.264 and when the sender pauses. Chosen |

**Fix.** The last of those. It needs no knowledge of the client or of its latency. After pauses of 0.1 s, GStreamer showed all 981 pictures in VP8, H.264 and H.265. Each figure is of one run, on a shared machine.

**Cost.** A packet of 48 bytes. A backup that is handed the session just then cannot repair the frames before it.

**What is left.** GStreamer has told its depayloader of a loss by then. One with `wait-for-keyframe=true` waits for the next keyframe. `rtx-next-seqnum=false` on the jitter buffer avoids that. Padding during the silence was not tried.

**Test.** `TestANumberThatAViewerHasAskedForBeforeItsTimeCarriesNoPicture`. What is left has no test.
