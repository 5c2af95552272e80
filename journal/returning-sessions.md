# Sessions that outlast a rolling restart

**Problem.** A session knows three addresses, and its client moves only to one of higher priority. A restarted backup had lost its standby. So restarting every edge in turn ended each stock client's session.

## The options

| Option | Gap | Verdict |
|---|---|---|
| Park the sessions at another node, for the next process at the same address | The whole restart, and for good if no process follows | Not built |
| Pass sockets and keys from the old process to the new | None | Not built: both must run at once, which `systemctl restart` and a new container do not do |
| List a second port of the first edge, with the highest priority | None | Not built: it needs another open port, slows each join, and works once |
| **A lower edge serves in the interim, and gives the session back** | That of two hand-overs | Built |

An earlier trial had concluded that a session cannot return to an edge that it has left, because Pion and libdatachannel failed 24 to 30 s after that.
The same figures say that every client *plays* from a lower edge for over 20 s, which is far longer than a restart takes.

Two things were needed. A new process must find the viewer, who never checks again: each backup reports the viewer's address to the owner, which passes it to the successor.
And an interim edge gets no feedback, so it sends five ICE checks a second to know that the viewer is there.
The restarted edge that the client has selected answers its checks with success, because error 400 could end the selected pair. That was a precaution, and the error was not tried.

## Measured

Five real clients behind a symmetric NAT, in one run. Three edges were restarted in the worst order, the last staying away for 14 s. It was then killed and started again, and all played for 40 s more.
Longest video gaps, in ms. Hand-overs still waited for a keyframe then, and jumped the indexes, which is what GStreamer's jitter buffer waits at.

| | Chromium | Firefox | GStreamer | Pion | libdatachannel |
|---|---|---|---|---|---|
| To a higher edge | 108 | 92 | 364 | 82 | 110 |
| To the interim edge | 76 | 66 | 368 | 51 | 53 |
| Back | 381 | 92 | 418 | 73 | 55 |
| A kill, with only lower edges left | 573 | 561 | 819 | 536 | 537 |

With hand-overs between any two frames, a later run had no gap over 130 ms in any client until the kill.

Firefox and Pion reported `disconnected` during the 14 s, and recovered. A page that reconnects at that state will do so.

## What it changed in the protocol

A backup used to get a hold only once, which kept a late message from reviving it. Now each hold has a name. The model finds a reused index within eight steps if names are used again.

Only takeovers from a failed edge jump the indexes. An SSRC on which nothing arrives in between can bear three jumps, so that is the limit. Both viewers whose late moves we traced in the audit had reached it, within 90 s.
So after a third takeover, the edge sends each stream's last packet four more times as a repair, 200 ms apart, and then counts the jumps from zero. A line that is muted or has no sender keeps the limit.
Without those repairs, 4 of 10 seeds of `migrate-crashes-in-turn` could no longer repair a loss.
Smaller jumps for idle SSRCs would cover those too, but need a lease for each SSRC on the send path, and were not built. Such tracks are now [put to rest](bugs/idle-track-bears-three-takeovers.md), and both steps follow the second takeover.

## The tests on a starved machine

With ten clients and two encoders on three cores that other work also used, two of five runs of the new tests missed a limit. Browsers' video stopped for up to 1.1 s while their audio and Pion's video did not, so their decoders were probably starved.
GStreamer's audio stopped for 1.3 to 1.6 s at a kill, where the other clients' stopped for 0.3 s. Its log in a third such run showed why. The video had been arriving late, so it had set an offset of 0.6 s on the audio
for lip sync. Its jitter buffer waits out that offset only at a hole, and the jump of a takeover is one.
