# One language at a time

**Problem.** With `game`, `en` and `es` published, the watch page played all three at full volume, beside two empty tiles. The aim was one language, chosen by the browser's,
a change within 1 s that leaves the video alone, and no bandwidth for the others.

| Option | Why, or why not |
|---|---|
| Mute in the page | Every viewer pays about 110 kbit/s and 50 packets a second for each language. Not built |
| Open a new session with other streams, as for a new camera | The video changes over at a keyframe, which takes up to 3 s. Not built |
| A second session for the audio | A second seat, handshake and failover for each viewer. Not built |
| **Each commentary has a line in the one session, and the edge leaves out those that are muted** | Chosen. A change is the `PATCH` that layers already use, with the same serial numbers. The edge's cursor passes over muted audio, so it is live when wanted |

In Chromium, from the choice to hearing only the new tone took 378 to 610 ms in ten changes on loopback, of which the measurement itself is 150 ms or more. One audio track got packets at a time, and the video did not freeze.

**What is a commentary.** A language field would have had to travel with every publication through the tree. The name carries it for nothing, and any WHIP sender can choose a name.
The name alone is not enough, though: a camera called `cam.2` must keep its picture. So the door also asks the edge which streams have offered no video.
A bare name counts only with two letters, because `mic` and `mix` are ISO 639-3 codes.

**The main track's language is not known to the player.** If it went through all of the browser's languages, a viewer with English and then Spanish would get Spanish in place of an English original.
So only the first language can replace a stream's own audio.

**Left.**
- A commentary has its own timeline, so the browser cannot keep it in step with the video. It was buffered for 200 ms, and since [the playout delay varies](playout-delay.md) follows the main video's buffer. The error has not been measured. It will do for commentary, and not for dubbing.
- Commentaries count towards a session's 8 streams, and each has an unused video line in the offer.
- A player that is given `streams` has no menu. The Go client cannot mute one stream in a running session.
