# Timed data travels in the frames

**Problem.** A back end wants a score shown in step with the picture. Late joiners need the latest, and a failover must repeat none.

| Option | Why, or why not |
|---|---|
| A data channel | SCTP state and retransmission for each viewer on the edge, and a second thing to migrate. Not built |
| Polling or server-sent events from the doors | 400,000 more requests or connections, and the time would still have to be tied to a frame. Not built |
| An RTP header extension | A new case in the edge's send path, and pages cannot read one. Not built |
| **An SEI unit that the origin adds to the frame** | Chosen. Relays, edges, the cache and repair carry it with no change, and it is in step by construction. It works only with H.264 |

**The latest, once.** Every keyframe repeats the latest message, and every join, layer switch, skip and move begins at a keyframe. Clients keep the highest serial number that they have shown.
So neither rule needs a case of its own.

**Serial numbers.** A door's clock alone would lose a message that follows one from a door whose clock is ahead. So the door first asks the origins for their latest, and the origin on air numbers the message above all of them.
At first the door chose the number, which [lost messages](bugs/messages-had-no-owner.md).

**What went wrong on the way.**
- At first only origins with a sender kept messages, and a new session fetched the latest from them. A drained origin leaves the member list before its sender's next offer, so the message was lost. Every origin now keeps a post for a minute.
- Origins measure a standby's trail by the digests of keyframes. Two origins may add a message to different keyframes, so digests leave our units out.
- Both readers stopped at the first slice, since the standard puts SEI before it. ffmpeg 9's `h264_metadata` filter puts it after the last slice, in every keyframe but the first. They now read the whole frame.

**In the browser** an encoded transform reads frames as they arrive, 160 ms or more before they are shown. The events wait for the frame callback: in Chromium they came within 15 ms of it.
`timedData` is off by default. With it every frame passes a worker, whose cost has not been measured, and only Chromium has been tested. A transform whose worker does not run
would stop the video, so it is set only once the worker has answered. Turn it on for a broadcast that has messages or SEI to show.

**Captions are decoded in the player.**

| Option | Why, or why not |
|---|---|
| Decode at the origin, and send the text as a second kind of message | The first plan. The work is done once, and a late joiner gets the current caption. `github.com/Eyevinn/go-608` was not available, and the origin would parse one more format from strangers. Not built |
| The decoders inside hls.js or mux.js | They come with a whole demuxer and want MP4 or transport streams. Not tried |
| **`@svta/cml-608` in the player** | Chosen. It is one module of 42 kB without dependencies, loaded only when a frame has captions. Servers do nothing |

The library is made for files: it reports a cue only when the cue has ended. A live player would always be one caption behind, so ours reads the decoder's screens, which its types mark as private.
The unit tests would fail if a new version moved them. A late joiner misses the caption that is being sent, as on a television.
