# A drain names the frame at which another edge takes over

## The problem

The first plan drained an edge by closing each session just before a keyframe, which the next edge would then have
cached. That works for one stream. A Tidewater viewer has four in one session, with keyframes at four different phases,
so closing just before one stream's keyframe leaves the others dark for up to 2 s. The target is 500 ms.

## Options

| Option | Verdict |
|---|---|
| Close before the main picture's keyframe | Thumbnails freeze for up to a group |
| Ask all senders for a keyframe at once, then close | Fails with a sender that ignores requests (ffmpeg), or whose 2 s window is shut; and a paced drain needs many such moments |
| Let the next edge continue with deltas | A browser's new connection has a new decoder |
| Tell the viewer to move, and let it overlap the two sessions | Right idea, but the viewer's own cursor races with frames in flight, so both edges may send one keyframe |
| **The same, and the old edge chooses the cursor** | Chosen |

The old edge picks a position 500 ms ahead. It sends each stream up to the first keyframe after that position, on any
layer, and the new edge starts at that keyframe, which is what `after=` already means. Neither edge needs to know of the other.

## How to tell a browser

A page cannot read RTCP APP or BYE packets, and a data channel would cost every viewer an SCTP association. A long poll
would hold 400,000 connections open. A page can read a stream's CSRCs, with `getContributingSources()`, and a CSRC is
32 bits, like a timestamp. So a draining edge adds one CSRC to each video line, and its value is the cursor.
A stock client ignores it, loses the picture at a keyframe, and is sent a DTLS goodbye.

## Two details

- The lead could not be a comfortable second. A moved viewer must have a picture within 3 s of its request, and the
  keyframe may lie a whole 2 s group after the cursor.
- Layers with unaligned keyframes: the old edge could send its own layer's frame just before another layer's keyframe of
  the same instant arrived, and the new edge would then repeat that picture. Past the cursor, the old edge therefore holds
  each frame until every running layer has drawn level, as it does for a layer switch.
  `TestAHandOverLosesAndRepeatsNothing` checks 100 seeded phasings.

## The new edge overtakes the old

Both edges were exact, and witnesses still lost a few frames in every drain. Logging each loss showed the old edge's last one to three frames
arriving 16 to 66 ms of picture behind the new edge's keyframe, so the client dropped them as too old. The two send on unrelated ticks, and only
the old one waits for every layer to draw level. The relay's restart, which `rolling-restart` blamed, had no part in it.

| Option | Verdict |
|---|---|
| The new edge waits before its first keyframe | Adds that wait to every gap, and is still a race |
| The old edge ends each line with an RTCP BYE | Exact, but what a browser does to a track on a BYE is not ours to choose |
| **The client holds the keyframe until the old line is one step short of it** | Chosen (ff985e1), for 250 ms at most; the others were not built |

That needs the keyframe's true timestamp, so one that is under 100 ms old is no longer stamped as live. Clients also wait 250 ms for all lines' cursors, not
100: six were guessed in one run, and a guess that lands beyond a keyframe skips its whole group. The player in a browser holds nothing back, and may still skip a frame or two.

| `faults/rolling-restart` on 6 cores | Viewers | Frames that witnesses lost in the five drains | Verdict |
|---|---|---|---|
| Before | 1,000 | 241 | Void, and missed |
| Before, logged, 60 s | 1,000 | 24 | Missed |
| After, logged | 1,000 | 64, in gaps of 250 ms or more | Void, with the audience 410 ms late |
| After, logged | 600 | 0 | Passed |
| After, with a lighter lab | 1,000 | 0 | Void, with the audience 514 ms late |

## Lines that cannot carry the cursor

The cursor rides on a line's frames, so a line with none to send cannot tell it. Runs of [faults in pairs](second-faults.md#faults-in-pairs) found three ways
in which both edges then sent the same frames. The clients dropped them, but P2 is judged on the wire too.

| Seen | Cause | Fix |
|---|---|---|
| An edge paused, and the next was drained 0.8 s later: 6 viewers got a group twice | They were still waiting for their keyframe, and asked the third edge for it. The second sent it too, as it lay before the cursor | A line that has not begun ends at once |
| A layer stopped, then a drain: 52 viewers in three runs | The client guessed 700 ms past its last frame, and the edge meant 500 ms past the newest of any layer | The edge's cursor is never later than that guess |
| The stopped layer came back during the hand-over: one frame twice at 31 viewers | The old edge did not wait for a stopped layer, and the new one began at its keyframe | It waits for every layer, up to 400 ms a frame, until one has brought the keyframe |

A fourth showed on a link of 360 kbit/s, as frame 1080 from the new edge after 1087 from the old. The client guesses from the last frame shown and the edge counts from the last one sent, so the guess
can fall short. We inferred that cause and did not trace it. The Go client now ends the old line at such a guess, which can cost the rest of a group. The player
[no longer guesses](browser-failover.md#a-line-that-plays-on).

The third fix delays a picture by 400 ms in a drain, if one of its layers has stopped. The other way, for both edges to pass over the first keyframe of a layer that has
come back, would have kept the viewers of a dead edge from using it.
