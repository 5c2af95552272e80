# Packagers agree by construction

**Problem.** A CDN may send each request to either of two packagers, and either may die. So both must give the same bytes for a name, and the same media sequence and discontinuity numbers to a segment.
That must hold when one has started an hour later or has lost frames. Packagers must not talk to each other, since nothing that plays may wait for another node. That proved impossible at a change of sender: see [hls-lineages.md](hls-lineages.md).

## Cutting and numbering

| Option | Why, or why not |
|---|---|
| A segment for each group, numbered by counting | What most packagers do. The count depends on when the packager started. Not built |
| A leader cuts, and the others copy its playlist | It needs an election and a catch-up protocol, and a split has two leaders. Not built |
| The origin stamps a segment number on each frame | Every chunk grows, and the header has about 7 bytes to spare. A new origin does not know the last number of a dead one, so gaps are needed anyway. Not built |
| A fixed grid: segment *n* is the frames from 2*n* s to 2*n* + 2 s | Simple, but hardly any segment would begin with a keyframe. Not built |
| **A grid that snaps to keyframes** | Chosen. Segment *n* begins at the first keyframe of slot *n*, or at the slot's last frame if it has none. With groups of 2 s, every segment is exactly one group, at any phase |

The price is a target duration of 4 s, since a segment may begin at the start of one slot and end at the end of the next. Players without the low-latency extension stay three targets behind. Low-latency players go by the parts.

Three facts had to come from the tree. None adds a byte to a chunk.

- **Whether a frame was missed** (`Frame.AfterLoss`). After a skip the tree goes on at a keyframe, which looks like any other. Without the flag, a packager would take it for its slot's first.
  With it, the packager passes over the rest of that slot. That costs up to 2 s after a start.
- **The publication's ordinal** (`Epoch.Ordinal`). It solves two problems. A packager that starts late cannot count the discontinuities. And the last segment of one sender and the first of the next often
  fall in one slot. I first gave the newcomer the next slot's number, which made its first segment up to 6 s long, and still left the discontinuity number unknown. Slot plus ordinal needs no special case.
- **That a leaf seats nobody** (`Config.Seatless`), so that doors do not hear of it as a closed edge. At first the same flag also subscribed to every stream, so a node that was both edge and packager got only the watched ones.

Names hold the publication. A whole segment is named by its number, and a part by its first position, which is known early enough for the preload hint. Numbered parts would have hinted at a sixth part
of every segment, since the fifth closes a frame before the packager knows that the segment has ended. The last segment of a publication may differ between packagers, if its origin died while one was still repairing. So its name says how many frames it holds.

After a loss, a packager could list gaps. But then its playlist would contradict the other's, which hls.js treats as an error. It starts its window again, and a shorter playlist contradicts nothing.

Holes in the audio are filled with silent Opus packets. That is a precaution against players that play decoded audio back to back; I did not measure what they do without it.

**Evidence.** The seeded test feeds three packagers one broadcast of four senders, with pauses, 2 to 30 frames a second and groups of 0.5 to 9 s. One packager loses frames and one is restarted.
It found one bug, in about a quarter of 100 seeds: the last frame of a publication skipped the rule for boundaries, so after a pause it made a segment of 7 s, or was lost.

## Tokens and caches

A playlist must need a token and heed revocation, and the packager's load must stay flat. These pull against each other, since a token in the address gives each viewer a cache entry of its own.

| Option | Why, or why not |
|---|---|
| A token only on the index, and a shared secret address for each rendition | Stock players never read the index again, so a revoked viewer would watch on. Not built |
| A shared address that changes every minute | Stock players would stop after a minute. Not built |
| **A token on every playlist, whose body holds none** | Chosen. A plain cache is safe. One that asks a door about each token every 10 s can share the playlists as well |

Segments are signed one by one, so that an address reveals no other. Varnish is the tested cache. It wakes waiting requests at once, where nginx's cache lock polls.

## What real players taught

- **Chromium's own player changes between the Opus and AAC variants as it adapts, and then fails.** I guessed that equal bandwidths would stop that. They did not: it starts on the first of two equal variants and moves to the last.
  A request with `Sec-Fetch-Dest: video` now gets only AAC.
- **hls.js chose AAC**, which only one packager can continue. `SCORE` did not change that. Of two codecs that it likes equally it takes the lower bitrate, so the index never states a lower one for AAC.
- **A commentary stalled hls.js for good at a change of the main sender.** I had copied the main stream's discontinuities into the commentary's playlist, at its next segment. hls.js then loaded that audio before the video, and never recovered.
  It also aligns playlists by their discontinuities, which lay a second apart. An index with commentaries now leads to playlists without the tags, and our player always asks for those.
- With the only packager paused for 4 s, a stock hls.js used up its two retries and stopped. Our player starts again, and froze for 5 to 7 s.

## The player

hls.js gets a loader of our own, which asks the next packager after an error or 0.7 s. So hls.js never sees a packager die, and keeps its buffer. A new start at the other packager would have cost a freeze.

HLS is about 1.5 s behind WebRTC, so a viewer who falls back would see those frames twice. Playlists' dates are the stream's positions, so the player knows each HLS frame's RTP timestamp, and keeps the last picture up until it has passed it.
On the way back it gives the edge `after=` without a publication, which starts it at a new keyframe.

hls.js reads the index once, and a commentary can become playable a few seconds after its stream. A viewer who joined in between never got the language. The player now reads the index again until it has it.

## Measurements

[docs/hls.md](../docs/watch/hls.md#figures) has the figures.

With Varnish's default queue of 20 requests, 133 of 10,000 viewers had their connections dropped: each new part wakes all viewers at once. With a long queue, 8 cores shared by the crowd and the cache still did not carry 10,000 viewers, who make 100,000 requests a second. 32 cores did.
