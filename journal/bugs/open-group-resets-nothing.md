# A viewer who is sent to an open group of H.265 sees damaged pictures

Ids: frames-1 and frames-8 of 46529776
State: fixed
Found by: a model tester, who judged the clients by real decoders

**How it showed.** With x265 on its defaults, ffmpeg showed 58 damaged pictures in a row after a takeover, by WebRTC and by HLS, and after a viewer's pause of about 256 pictures.

**Cause.** A CRA picture counted as a keyframe, and passed as it was. It resets only a decoder that begins with it. If a picture that the decoder still holds has the same order count, ffmpeg drops the keyframe and predicts its group from the old picture.

**Fix.** The recutter, which every gateway and origin runs, makes each CRA or BLA picture an IDR picture, and counts its group's order from there. So every start below it is a true one. [The options](../h265.md#open-groups) include two that did not help.

**The other codecs.** By reading, H.264 begins only at an IDR picture, VP8 at a keyframe, and AV1 at a shown keyframe behind its sequence header. Each of those resets a decoder. A gateway's ffmpeg is replaced after any loss.

**Cost.** One more copy of each slice in such a stream. An open group that uses long-term references, or whose PPS has extensions, cannot be rewritten: a gateway converts it, and an origin drops it and says why. What 0.8.0 has recorded stays as it is.

**Tests.** `TestADecoderCanBeSentToAnOpenGroupFromAnyPicture`, `TestAClosedGroupShowsTheSamePictures` and `TestAGroupIsClosedWhateverItsHeadersHold`. No encoder at hand writes tiles, dependent slices or predicted sets of references, so the last draws such headers, and has ffmpeg check their syntax.
