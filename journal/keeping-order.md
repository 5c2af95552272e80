# When positions do not show the order

**Problem.** Three known cases gave a viewer a wrong picture or timestamp. Each was reproduced first.

| Case | How it showed |
|---|---|
| Layers leave 300 ms apart, and the sender is back at once | `faults/sender-back-at-once`: 7,421 violations of P2 among 400 viewers |
| A cold edge takes a dead publication | `TestMoverIsNotShownADeadPublication`: older pictures, on the first seed |
| No node remembers the stream, and the clock is slow | Seed 20339 of `TestRandomFaults`; `TestRandomLossOfMemory` then found it ten times in its first 127 seeds |

## A sender that is back at once

There were [two rules](second-faults.md#faults-in-pairs): a viewer kept its layer, and a mover passed over an opening within 400 ms of its cursor.
But a slow layer that comes first puts the whole timeline late by its delay, so no small distance is safe.

| Option | Verdict |
|---|---|
| A greater distance | Not built. Every mover near an origin's death would lose a group, which P4 cannot spare |
| The origin holds all layers until it can compare them | Not built. That is up to 1.5 s for every viewer, and protects nobody whose origin is of the last release |
| **Start no earlier than the opening of the layer watched, or of every layer** | Chosen. It compares positions within one publication only, and both old rules follow from it |

It needs to know when every layer has come, since the origin may be holding the fastest for want of reports. Keyframes now carry the count, behind
the payload, where older nodes see padding. With level layers a mover now takes the opening that it used to pass over, so a drain at that moment costs no group.

A browser starts its top layer late, and cannot repeat a picture. So that its viewers do not wait for that layer, one that stays on its edge
doubts only as far as the last publication's layers were apart.

**Wrong at first.** The rule applied at every opening. A viewer that had lost its first packet then waited for layers that did not exist:
`TestNoStartIsLostToBurstsOfLoss` lost 10 starts of 4,000. It now applies once for each publication.

## A dead publication

A mover already waited for a stream that had shown life in the last 500 ms, but a cold edge's seeding counted as life. Frames are now dated at their
origin, from the ages that beats already had. Any fixed allowance would be too short for a long path or too long for a drain, so the frame must
be later than the mover's arrival. A sender has one session at a time, so a publication that is live then is the latest.

We first counted from the end of the mover's handshake. A drain's gap p99 was then 250, 282 and 435 ms against 250, 250 and 155 ms, and `edge-twice`'s was 40 to 80 ms longer.
Counted from the offer, the drain's is 250, 227 and 174 ms against 186, 169 and 216 ms, and `edge-twice` is no longer slower. All with 200 viewers.

## A lost timeline

| Option | Verdict |
|---|---|
| Pass `after=` up, so that the origin starts above it | Not built. Any viewer could have a sender's session closed |
| Let the client wait, as it did | Up to 60 s without a picture; beyond that the timestamps fell |
| Shift the viewer's stamps by just enough | Not built. The next edge could not undo the shift, and a drain would repeat frames |
| **Shift by a multiple of 2²⁶** | Chosen. Any edge recovers it from `after=`, and hand-overs stay exact |

**How far ahead is lost.** The limit was 5 s at first, since a mover wrongly taken for one from a lost timeline could see a repeat. A timeline less far behind cost the wait, and broke P4.
Right clocks do not rule that out: each new publication moves a timeline 200 ms ahead of them.

The width dated from before frames had ages. A mover is now placed only once the edge has all that the origin had when it came, so an edge that is behind no longer
looks like a lost timeline. Only a drain's cursor lies ahead then, by 500 ms, or by 700 ms where a player of the last release guessed one. The limit is now that.
`TestHandOverIsNeverTakenForALostTimeline` hands over in no time, under pauses, cuts and 300 ms of jitter: 1,500 schedules pass with a limit of 500 ms, and 450 ms fails on the ninth.

`TestMoverFromATimelineJustAheadHasAPictureInTime`, with every node restarted and clocks up to 9 s behind, on 3,000 fresh seeds:

| Sender | Movers | Over 3 s, before | Longest | Over 3 s, after | Longest |
|---|---|---|---|---|---|
| A keyframe every 2 s, deaf or not | 4,500 | 1,451 | 7.0 s | 0 | 2.65 s |
| Keyframes only when asked | 1,500 | 489 | 7.35 s | **2** | 3.06 s |

On real processes, with 300 witnesses and every node restarted 5 s behind, all 300 broke P4 in three runs of three, with a gap of 5.1 s. Now none does, and the gap is 3.0 s from the fault.

**Only while the timeline is young.** One run of `tidewater`, on a host that took away over half of the processor time, showed 48 violations of P2. Its record was lost, and three starved
runs did not repeat it, so the cause is unknown. But reading the code showed two ways in which a starved edge can misjudge a frame's age by over 700 ms: a link whose first round trips all
spanned a stall, and an origin that forwards a backlog at once. So the narrow limit holds only for a publication's first 10 s at an edge. After that it is 5 s again.

**What cannot be had.** A cursor under 700 ms ahead may be a drain's, and then a keyframe before it is the old edge's to send. The two requests are the same, so the edge must pass
that keyframe over, and P3 allows the next one 2.25 s later. A limit of 500 ms would only just fit, and leave nothing for an error in the ages. A new query parameter, by which a client says that it has really seen
its cursor, would close the rest for our own clients. We did not add one for 60 ms in one move of 750, after the loss of a whole fleet.

## Not changed

An origin that cannot know that it is cut off keeps its sender. It could send the sender away whenever it has no child, but
the restart of a small fleet's only edge looks the same, and many encoders do not publish again. Viewers lose time there, and no order.
