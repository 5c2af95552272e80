# One burst of loss in its handshake made a browser leave a healthy edge

Ids: lab-moves, edgy-1; N8 of f187c207

State: partly fixed

Found by: the lab's scenarios under `faults/`

**How it showed.** Thirteen scenarios that allow no move had one to four. The faults had no part in it, and b88c99b does the same: of 2,000 joiners at 1% loss in bursts of 4, both builds moved the same seven.

**Cause.** Once a check is answered, a browser sends about five datagrams in the 1.5 s that the player waits: its flight, three repeats and one check. A burst of five took them all, and the edge only waited.
[The earlier cure](../lossy-set-up.md) needs a client that goes on checking, and [the lab's viewers no longer do](../one-retry-policy.md).

**Fix.** `transport/prompt.go`. A viewer that has owed a flight for 0.4 s, and sent no check, gets one from the edge every 40 ms, 20 at most. Every ICE agent answers those, and an answer brings our flight again.
None of the 2,000 then moved, and the longest wait for a picture fell from 2.45 to 1.3 s. Chromium and Firefox kept their session through bursts of 8 and 16 each way.

Our own clients are checked from 0.2 s. At 0.4 s the checks came just after a browser's third try, so a burst of three cost it 0.6 s more. `mobile-links` then started late in 3 of 200 seeds, and now does in 3 of 600.
Those that are left have round trips of about 0.24 s and lose two or three flights, or meet a burst of over ten.

**Failed, and not taken.** The checks first went only where media would. A Chromium with two addresses answered none, as it heard us only on the other. They now go to each checked path in turn.
A longer wait in the player would break P4 when an edge is cut off in the handshake.

**Cost.** Up to 20 small packets for a silent handshake, and 100 a second for a shard. A viewer whose round trip is over 0.4 s gets a few needlessly. Senders get none.

**What remains.** The lab counts its bursts in packets, and the checks help by using one up. A link that is out for the whole 1.5 s still cannot be told from a dead edge, nor can a burst of over 20 or so.
If such an offer has also waited in an edge's line, the two waits add up: in the simulation up to 18 of a crowd of 100 had their picture after 3 to 3.5 s. Each had the client's own reason by then, nearly always `no-connection`.

**Tests.** The schedule `handshake-bursts`, in which 47 of 80 viewers move without the fix; `silent-handshakes` for the bounds; `TestAViewerWhoseHelloIsOverdueIsCheckedOnEachOfItsPaths`.
`TestKnownIssues/a-long-burst-ends-a-handshake` is expected to fail, with a burst of 40.

## What it costs GStreamer on a long path (edgy-1)

libnice nominates anew at each of our checks, so on a round trip of over 0.5 s it connects up to one round trip later: 3.0 s in place of 2.6 at 600 ms. From 1.2 s on it misses the limit of 6 s, and never connects.
The same checks carry it through a burst of six lost packets, in 5 runs of 5 against none, so they stay. Not tried: sending none before the peer has nominated, which would leave a browser's lost hello unprompted.

That has no expected failure, since it needs libnice, which runs only in real time.
