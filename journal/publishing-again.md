# When a publisher gives its origin up

**Problem.** A picture must be back within 2.5 s of an origin's death, and only the sender can bring it back. ICE takes
over 5 s to notice.

| Option | Outcome |
|---|---|
| 600 ms without any reply, for every server | Not built. Other servers report once a second or less, so this would rest on two ICE checks, and at 2% loss each way both fail once in 650 tries. They have no second origin to gain |
| Learn the server's RTCP rhythm | Not built. A burst of NACKs looks like a heartbeat, and the calm after it like a death |
| **600 ms without RTCP if the answer names a Spillway origin; otherwise 3 s of unanswered checks** | Chosen. Origins report every 100 ms, so five in a row must be lost |

Silence is counted in ticks of a 50 ms ticker, not read from the clock, so a stall of the sender's own process does not
pass for the origin's.

The next attempt starts at once, at a door learned from the last answer, and a further door is asked every 450 ms. Only
the winner sends media, and an origin supersedes nothing before a keyframe, so losers do no harm. A server with one door
is never asked twice at once: some refuse a second publisher, and some drop the first. A session that dies within 3 s
is backed off from, so that two senders on one stream do not take it from each other in a tight loop.

**Measured**, one run each on loopback, from the signal to the new session, with the dead origin's door the only one
configured: 0.55 s after SIGKILL and 0.79 s after SIGSTOP. One layer with Opus also went through SRS 7.0.18, with repairs;
three layers go into a stock Pion `PeerConnection` in the tests.

**Missed at first.** If only the path up to the origin is cut, its reports still arrive, and the publisher stayed. It now
also leaves when for 1.5 s they show no new packet and no new sender report.

**Remains.** Packets leave unpaced, as ffmpeg's do. A paused sender whose reports of one second are all lost publishes again needlessly.

## A sender that only hears nothing

The publisher dropped its session after 600 ms without feedback. With only the way down cut for 5 s, no new session could be made either, and viewers lost a picture
that would have got through. It now goes on sending while it looks, and calls the search off if the old session is heard again. In `faults/sender-hears-nothing`
the longest gap at a witness is 201 ms. The page attaches its tracks to the new connection only after closing the old, so that the two never carry the same picture.

## Asking why, through a door that hangs

`faults/origin-after-edge` broke P4 by 0.8 s in three runs of three. A sender whose origin closes its session first asks why, since it must not come back if it was replaced. It asked
at its session's door, and waited a second if that was the paused edge. We did not find out why that door had become the usual one.

It now asks three doors at once. Our first form waited for a status, and was worse: an origin that closes a session without a reason answers 404, so the sender went on waiting for the hung door whenever that
was any of the three. Now any reason ends the wait, and so does a majority with none.
