# Thin links on an edge whose ticks run late

## The problem

`scale/event` broke P6 201 times among 400,000 viewers, all but once on links of 3.5 Mbit/s that played 2 Mbit/s. We first blamed bursty loss. But 1,000 such viewers in the edge's rig had no late frame at 2% loss, nor at 5%.

The records had the answer. Audio is not paced, so its gaps show the ticks, and these viewers' ticks were 150 to 220 ms apart. The pacer gave a late tick 29 kB at most, which is then about 1.3 Mbit/s.
So they fell behind by 0.4 s a second. Their edges were also [recovering](pressure.md), which switched off the deadline of every frame and repair.

## The design

- **Every frame keeps its deadline,** whatever the edge's state. A recovering edge only leaps to keyframes sooner, and gives repairs the most grace.
- **A late delta frame leaves in one train.** The deadline is checked when a frame is begun, and the next tick may be 0.3 s away.
- **A late repair must end a stall, or travel with one that does.** A frame that has been given up stays so, and an unrequested copy expires if its tick is late.
- **Late ticks fill the link until the next one,** up to 160 ms of its queue. That needs two late ticks in a row, and stops at 10% loss. The pacer's model of the queue now counts such a train in full.

The first three give the bound: a frame is expected within 0.8 s and a repair within 0.85 s, or the video has stalled first. The fourth keeps viewers away from the bound.

## Figures

The rig's viewers have the event's link with 2% bursty loss and its keyframe storm. For 8 s, ticks of 66 ms run late by a mean of 50 to 250 ms (`swamped-thin`). Each row adds to the one above it.

| Step | Viewers | Over 1 s behind | Worst | Froze for over 1 s |
|---|---|---|---|---|
| Before | 400 | 198 | 1.86 s | 17% |
| Deadlines while recovering | 400 | 5 | 1.10 s | 55% |
| Late frames in one train | 400 | 0 | 0.92 s | 60% |
| Long late trains, and the rules for repairs | 600 | 0 | 0.87 s | 14% |

With a mean of up to 130 ms (`busy-thin`), which is about what the records show, 81 of 600 ran over 1 s behind before, and none after. Those who froze for over 1 s fell from 25 to 1, and skips from 2,299 to 147.

Of 10,000 fresh `swamped-thin` viewers, none ran over 1 s behind without a stall, and 4 passed 0.9 s.

On real processes, `overload/core-slows-thin` broke P6 77 and 103 times before, and not at all after, in two alternating runs each.

**The cost** is on links that cannot take a long train. They now freeze where they ran late, and overflow more.

| Link; mean lag up to | Over 1 s behind, before | After | Froze for over 1 s, before | After |
|---|---|---|---|---|
| A queue of 60 ms; 130 ms | 0.3% | 0 | 0.5% | 7% |
| A queue of 60 ms; 250 ms | 11% | 0 | 15% | 38% |
| 1.3 Mbit/s with 4% loss; 400 ms | 27% | 0 | 15% | 41% |

A client that is not a browser gets 32 kB at once at most, so long trains do not help it. With them switched off, no `busy-thin` viewer of 1,000 ran late, but 19% froze for over 1 s.
That trial also found the copies: 2 of 1,000 viewers behind a short queue were 1.0 s late through one.

`go test ./internal/edge/sender -run xxx -bench Populations/busy-thin -benchtime 1x -links 2000` draws more.

## What else was tried

| Try | Result |
|---|---|
| Trains of 180 ms | 8% of `swamped-thin` froze, against 12%. But they overflowed the queue of 200 ms, and fit that one link too well |
| A long train at the first late tick | 12% froze, against 14%. But an edge that stopped once overflowed a queue of 30 ms |
| Counting the lag of a tick that had left no backlog | No gain |
| Learning the queue's depth from long trains that lose their tail | Worse than the rule of 10% loss, on short queues too |
| Judging a late repair by the last earlier delivery alone | A duplicate repair hid a slide, in one of 3,000 `snug` viewers |
| Sending whole every frame that is 0.3 s late when it is begun | No gain, and it changes the pacing of snug links on an idle edge |

## What is left

A keyframe is sent and repaired however late. If the frames before it were shown under 0.3 s earlier, it can still be a second late without a stall. We saw that once, in a trial build, among 3,000 `snug` viewers.
The edge also cannot know that its thread will be stopped between choosing a frame and sending it. The bound leaves 0.15 s for that and for the sender's own path.
