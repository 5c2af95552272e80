# A start must not hang on one packet, or on one report

## The problem

A browser never asks for packets before the first that it saw. If a burst of loss takes the head of its first keyframe, it
can only ask for another, and a sender may take 2 s over that. A mover has already waited up to 2 s, so it misses its 3 s.

The edge sent the group again when transport-cc showed the very first packet lost, but only until a second keyframe had left.
A [random run](audit.md#the-check-repeated) broke P4 at one start in 4,033, and its record held no packets. So
`TestNoStartIsLostToBurstsOfLoss` plays starts in virtual time: the edge's own viewer, the lab's link, Pion's feedback, and a receiver
that asks as browsers do. The sender makes one or two keyframes, close together, and no more. A quarter of the receivers ask for
keyframes even while they decode, and the test fails if any gets a frame twice.

## Options

| Option | Verdict |
|---|---|
| Start again on repeated requests alone | Shows frames twice to a viewer that asks while it decodes |
| Send one packet, and the rest once it is acknowledged | Adds a round trip and a report's interval to every join |
| Lead in with padding, so that a lost head is a hole | Any lead-in is shorter than some burst, and Chromium shows no picture if the parameter sets are repaired after their slices |
| Let the Go client ask for numbers before its first | Helps no browser, and blinds the lab |
| **Prove the loss of the *latest* keyframe's head, and resend that group** | Chosen. Whatever the viewer made of earlier groups, it has decoded nothing of this one |
| **Without proof, resend the first 32 packets as repairs** | Chosen, for when the report was lost. A viewer that has them ignores them, so no proof is needed |

Only the last two were built (cfc7212). The group is still sent anew where there is proof, because that also works for a client that
drops packets older than its first.

## Measured

Starts with no picture after 4 s, of 50,000, with the same loss in both directions: `go test ./internal/edge/sender -run NoStartIsLost -v -starts 50000`

| Link | Before | With the edge's two rules | And the receiver keeping room | p99.9 then |
|---|---|---|---|---|
| 2% in bursts of 4 | 105 | 5 | 0 | 0.9 s |
| 10% in bursts of 2 | 380 | 45 | 0 | 1.0 s |
| 10% in bursts of 4 | 631 | 118 | 8 | 1.6 s |

The Go client gave up on a lost head after 700 ms, or 16 packets, which one burst among its requests could outlast. It now keeps
room for 64 until another keyframe comes, and asks for what is missing above the lowest that it has.

Whether browsers use repairs of packets that they never knew of was tried with a patched edge, which dropped each session's first three
packets and ignored its first report. All 24 joins had a picture, in 0.5 to 1.2 s at a 40 ms round trip: eight each of Chromium with H.264, Chromium with VP8 and
Firefox with VP8. Only the H.264 sender was deaf, so a VP8 join could have been saved by a new keyframe.

## What remains

- The slowest of the 50,000 at 2% took 2.8 s. The model's bursts are counted in packets, so they last longest on thin streams.
  A mover that meets both that and the longest wait for a keyframe misses its 3 s.
- A client without RTX or transport-cc gives no evidence, and waits for the next keyframe.

## The proof was no proof

In a rehearsal on nine machines, three of 19,000 viewers stepped back by 3 to 22 frames. Each had just begun a session across an
overloaded tunnel, which was also seen to reorder packets. We read it so: feedback reported the first packet missing, the viewer asked for a keyframe, and
then the packet came. The viewer decoded the group, and the edge sent it again under new numbers. The lab's links reorder by 10 ms at most, so no test had met it.
A trial in which the first packet comes 100 to 700 ms late repeated frames at once.

| Option | Verdict |
|---|---|
| Wait longer for a second opinion | No wait is long enough, and every real loss pays it |
| Send the group again under its old timestamps | Our clients would drop the repeats, but a browser goes by sequence numbers |
| **Only ever resend the start as repairs:** all that is reported lost in a row, and 32 packets at least | Chosen. A repeat is then impossible, and the cursor no longer has a way back |

It costs nothing that we can measure. Of 20,000 starts on each of the three links above, the p99.9 was 0.82, 0.94 and 1.86 s before, and 0.82, 0.94 and 1.78 s after.
A client that drops packets older than its first now waits for the keyframe that its next request brings.

## The resent start stood still

That last change did cost something, which no test of ours could see, since the Go client has no clock to upset. With a session's first 20 packets lost, a browser showed its
picture and then stood for up to 3 s. cb59949 never stood over 0.33 s.

We read libwebrtc's `timestamp_extrapolator.cc` and `video_stream_buffer_controller.cc`. A frame is due when a line says so, which is fitted by least squares to the
timestamps and arrivals of all frames so far, and forgets nothing. Frames with a repair that the browser *asked* for are left out. Ours were unasked, so the oldest
frames counted as the last to arrive. With about as many resent frames as others the line is flat, the next frame is due in the far future, and
the browser waits its 3 s at most. A frame that has been scheduled is not scheduled again, so later evidence does not help.

The limit was not 20 packets. What matters is the share of resent frames: at 10 frames a second, 6 lost packets gave 0.4 s and 12 gave 3 s. Our first try at
a test showed nothing, because its keyframe was large, and the loss took few frames.

| Option | Verdict |
|---|---|
| New numbers again, if much was lost | A long run of packets can be late too, and then frames repeat |
| Hold the deltas until the keyframe is acknowledged | Needs a timeout for clients that never report, and starves the first estimate of every join. Not built |
| Pace the resent frames, or stamp them anew | Their successors have arrived already, with the times that make the line wrong |
| Make the browser ask for them | It asks only for numbers above its first |
| **The resent keyframe asks for a playout delay of zero, and a later frame for the usual one** | Chosen. At zero, frames are shown as they come and the line is not used |

A browser takes the delay from a frame's first packet, which is just the one that is resent; one that has that packet already drops the repair and keeps its buffer.
The buffer returns after ten times the resend's lateness, usually 2 to 5 s, when the resent frames are a tenth of the evidence. Its return stops the picture for the same 0.2 s that every join has after its
first frame. Until then a lost packet shows as a hitch of a round trip.

Longest gap after the first picture, at a round trip of 40 ms, with up to 50 first packets lost:

| | Joins | Over 0.4 s | Longest |
|---|---|---|---|
| Before: Chromium, H.264 at 100 and 600 kbit/s and at 10 frames a second | 36 | 15 | 3.13 s |
| After: the same, for 9 s each | 33 | 0 | 0.26 s |
| After: Chromium and Firefox with VP8 and sound, Chromium with H.264; our player and a bare page, for 50 frames | 72 | 0 | 0.25 s |

A network that itself delivers a session's first frames some hundreds of milliseconds after their successors can still tilt the line, as it could with any server.
