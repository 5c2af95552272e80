# A session has lines, and its edge says what is live

**The problem.** Three things cost in proportion to the audience.

- A player took its full bitrate while it was hidden or 240 pixels wide. Traffic is 98% of a cloud bill.
- The watch page asked a door for the list of streams every 4 to 8 s, and every 1 to 2 s while frozen. That is 67,000 to 270,000 requests a second at 400,000 viewers.
- A new stream made every page open a second session within 8 s.

**The design.** The viewer says what it wants on each line, by `PATCH`. The edge says what is live, in its sender reports.

## How an edge tells a page

| Option | Verdict |
|---|---|
| A data channel | An SCTP association for each viewer, and DTLS records that would need leases of their own to migrate. Not built |
| A long poll, or server-sent events | A connection at a door for each viewer. Not built |
| CSRCs on the media | Nothing flows while a page is frozen, or paused without audio, which is when it needs the list. A header also has room for only two. Not built |
| A media line of its own, read by a worker or as CSRCs | One more SSRC to lease, whose jumps add up while it is idle, and a decoder in each page. Not built |
| Only a hash, and the list from a cache | Each change still brings the whole audience to the doors. It remains for lists of over 413 bytes |
| **The two counts of a sender report** | Chosen |

A page reads `packetsSent` and `bytesSent` of `remote-outbound-rtp` in the statistics that it samples anyway. Browsers use them for nothing else.
They are 8 bytes, of which one is a mark and an index. Reports flow with or without media, and RTCP's indexes migrate already. So the edge keeps no state that matters, and a backup simply says its own list.

Nothing is acknowledged. Each track goes round all the parts, and a reader takes the text when its hash fits. A page starts from its door's list, so a join costs no report more.
After a change, reports come every 200 ms, and then at intervals that grow with the change's age: about four rounds in all. At rest there is no extra packet.
A page that hears true counts, nothing for 15 s, or parts that do not add up for 5 s, asks doors as before. That one rule covers older edges, long lists and browsers that show no reports.

The cost is that those counts are wrong for viewers who ask for the list. Stock players get the true ones.
To tell one viewer to move, the drain's CSRC stays. It is quicker, carries a cursor, and older pages obey it.

## Adding a stream

| Option | Verdict |
|---|---|
| Spare lines in every offer | Each pair adds kilobytes to every join, and memory at the edge, for something that few sessions use. A client may still offer them |
| Binding a used line to another stream | Its timestamps would have to be shifted, the page would have to tell whose frame it sees, and a backup of 0.7.1 would go on with the wrong stream. Not built |
| The edge binds new streams by itself | It would need the page's rules for commentaries and layers. It would spare the doors one request from each page, so it is the next step if that rush matters |
| **New lines whose SSRCs are known beforehand** | Chosen |

The answer gives a base, and line *n* has the SSRCs 3*n* to 3*n*+2 times 2²⁴ above it. The page adds transceivers, extends the answer by itself, and only then sends its `PATCH`. So no packet comes before the browser knows its SSRC.
A line belongs to its stream for good. A dropped one keeps its cursor, so nothing repeats when it comes back. After 16 streams, a client replaces its session as before.

Three rules keep that safe.

- Nothing is sent after a line is added until the backups know of it, as after a change of sender.
- Late lines are at the end of `backup.State`, so 0.7.1 plays just the offer's streams. Its own states lack `KeepsLines`, and such a session may never add a line again: the same SSRC could otherwise reuse an index. Our clients notice the true counts, and ask for a new session.
- A session that may add streams needs a token for the whole broadcast, and so ends after a renewal to a narrower one. The edge learns that from the door, and an older door's silence means no.

A door of 0.7.1 drops the new members of a `PATCH`, and still says 204. So a choice through such a door resumes the video, and the header `Spillway-Lines` confirms a whole choice.

## Pausing

A paused cursor keeps its place. It returns at the latest keyframe, or with its next frame if no keyframe has come since, and is stamped as live like a joiner's cached group. The sender is not asked, and a browser's own requests during the pause are ignored.
After 2 s the track forgets its frames. Each paused viewer would otherwise pin its own two seconds of video, and the track could not rest between migrations.

Telling the backups that a paused line is parked would let it return at once after a failure. But each return would then hold up the audio for a round trip to the backups, so it was left out.

The page pauses only a picture that has had a frame, and a second after it was last seen. Whatever it cannot know counts as seen: an element that was never attached, one that takes its size from the video (which would otherwise stay on the lowest layer for ever),
and scrolling in a browser that does not tell of its picture-in-picture.

## Measured

On loopback, with groups of 2 s. The bytes are from one run of Chromium, with a ladder of 0.6, 2 and 6 Mbit/s with 128 kbit/s of audio.

| Case | Result |
|---|---|
| A large player, or full screen | 5.9 and 6.2 Mbit/s |
| A player of 240 pixels | 0.78 Mbit/s, or 13% |
| A hidden player | 0.13 Mbit/s, all of it audio |
| From being seen again to the first new picture | 51 to 174 ms in Chromium, and 161 ms in Firefox |
| A stream that starts later | Shown after 4.0 and 4.5 s, of which up to 4 s spread the audience. One offer and one request for the list in all. The other picture's longest gap was 64 ms |
| The edge is killed after a line was added | A gap of 0.37 to 0.47 s. It was up to 2.5 s on the added line when a browser had begun to send that stream a few seconds before, for a reason that is not known |

A pause also survives a drain and a death without migration. The picture was then back after 66 and 88 ms.

**Review.** A model reviewer who did not write the change read the altered browser tests. `recovery` and `failover` keep their assertions, but now cover an older edge's answer and `adaptive: false`. `tokens` must close the session itself before the page says that the link has expired.
On four busy cores, 3 of 10 first joins in a new Firefox made a second offer before any stream was added. The cause was not traced. `lines.test.js` counts offers from before the join, and would fail on that.
