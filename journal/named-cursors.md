# A cursor names its publication

## The problem

The sides of a split fleet place one picture at different positions, and `after=` did not say whose position it was. Edges guessed: by even and odd ticks, by rings of the positions that they had had, and by signs of a split.
Clients guessed too, with a header from the door, a fixed 500 ms and checksums of frames. Sides that had never met, three sides and late sides still repeated pictures.

## The design

An edge puts 31 bits of the publication's id on keyframes and audio frames, as an odd CSRC. That is the one header field that a page can read. A drain's CSRC is a timestamp, and those are now all even.
Names go only to offers with `a=spillway-names`. An offer gives back the name, timestamp and age of the last video and audio frames, and `Cursor.playedUpTo` alone decides:

| The name is | The viewer may have played up to |
|---|---|
| The current publication | That timestamp |
| An earlier one, within what this edge had of it | That timestamp, since the edge has put all later frames after it |
| An earlier one, beyond that | That timestamp, plus the leads of the publications since |
| Unknown | What the origin had at that frame's time, plus the sender's trail |
| Missing | Its `after=`, and any keyframe that the origin had at the request |

The timestamp in `seen=` is separate from `after=`, which lies half a second ahead in a drain. With one number, each takeover during a drain would look like a viewer that had seen more than the edge had.
The age keeps a restarted fleet cheap: every name is unknown there, but the viewers have seen nothing for seconds.

## A drain

The old edge plays on after the offer, so the new one cannot know the last frame. Within one publication the timestamps decide. For a new line in another publication there were two options.

| Option | Verdict |
|---|---|
| The client waits out a trail that the answer states | Dropped on paper. An edge that is asked just after a cut changes its publication later, so the stated trail is stale. Both clients would also keep their own timing rules |
| The client stops the old line and asks again | Chosen. It is then an ordinary move. After a plain takeover the edge knows the name, and starts at the cached keyframe |

That costs one more join. At first it stopped the audio for over a second in 12 of 50 seeds of the two `split-drain` schedules. The second offer now goes to the door that granted the first, and none fails.
The edge now makes that decision for video, before it sends any ([the bug](bugs/sessions-overlap-across-a-split.md)).

## Deleted

`tree/ticks.go`, `cache/marks.go`, the rings of positions (64 kB a stream), `Frame.Ambiguous`, `FrameTimestamp`, `Spillway-Apart`, the RTCP packet `next` with `a=spillway-match-keys`, `viewer/shown.go`, and both clients' 500 ms.
`edge/cache` itself did not get shorter by this: the placement by names and the backlog of a returning sender take about what the rings and marks did. Its meters have moved to `edge/meter`.

## Results

Real processes, two encoders 2.3 s apart that state no trail, a cut between their origins, four Go viewers, and then a heal. One run each; none repeated a picture or audio.

| The viewers' edge is | They go to | Longest freeze |
|---|---|---|
| Drained, 9 s or 0.1 s after the cut | A late standby | 3.0 s, 3.0 s |
| Drained | A late primary | 3.2 s |
| Killed | A late standby | 4.0 s |
| Killed | A late primary | 3.1 s |

The schedule `three-sides-drain-soon`, which used to repeat, passed its search of 600 seeds. The last release's Go client takes a change of parity for a split. Since timestamps are all even, it was drained on the new fleet with a gap of 50 ms at most.

## Costs

A client without names gets no keyframe that came during its move. In the audit, such clients' gaps at a drain had a median of 0.5 s and reached 3.4 s, on a busy machine.
It skips no trail, or every such move would. So it can repeat one if it crosses a split.

A name takes 4 bytes in each audio packet and each packet of a keyframe. In a drain a keyframe has two CSRCs, and leaves out the playout delay to stay within 1,200 bytes.
Two publications have the same name once in 2^31.

`BenchmarkATickOfTheMix` (3 casters, 50 ms; a viewer without names) took a median of 1,939 ns (1,794 to 2,105) against the last release's 1,855 (1,781 to 1,984), in five alternating runs. That includes the other changes to `egress` since.

The audit's clients give no names. In its last run of `TestClientsMisbehave` one mover of a sender with groups of 8 s froze for 8.4 s, when that sender restarted as the edge died. bugs/movers-without-names.md has the trace.
