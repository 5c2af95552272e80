# Viewers of slow slides took 6 s to fail over

State: fixed

Found by: a model tester (lab scenarios)

**How it showed.** Slides had one frame in 2 s, and an encoder that answers requests. When an edge was paused, its viewers had no slides for 6 s, which broke P4 and P5 in four of six runs.

**Cause.** In the record, viewers asked to move at 28.1 s and the gate was open, but the sender was asked only at 31.1 s. So the first guess, that they waited behind a joiner's request, was wrong. Their edge made no request.
The likely reason is that it compared their cursors with its newest frame, which was up to 2 s old, and found it too soon. That ended when cursors began to name their publications, since a viewer now asks as it arrives.

The trace also showed requests that nobody needed, each of which shuts the gate for 2.25 s:

| Needless request | Rule now |
|---|---|
| A seated viewer's last frame was a whole frame time older than the newest, so it seemed to lag. The sender was asked every 6 s | Lag counts from the next frame that is due |
| A viewer whose keyframe had just come asked again before it was sent it | One that can start from the cache asks only as a joiner does |
| A joiner asked as soon as the group was 3 s old, though two slides take 0.2 s to catch up on | It asks only if catching up takes a second or more |
| A joiner's request just before a slide keeps the gate shut until just after the next, which a viewer who fails over then misses | It goes within 0.5 s after a frame, so the gate opens before the next but one |

With the edge paused at 12 different moments, all runs kept P4 and P5. The gap was one frame or two (2.2 or 4.2 s), and the senders got 1 to 4 requests, where they had got 6 to 9.

With migration the scenario's longest gap is 2.0 s, which is one frame. A joiner now asks only if catching up takes over 5 s ([why](../migration.md#making-it-the-default)).

**Tests.** `slides_test.go` in `edge/cache`.
