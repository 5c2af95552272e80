# Real browsers under random faults

## The problem

Hundreds of random faults had been judged through the lab's viewers and through Pion. The player, which is what people watch
with, had met three: its edge killed, paused and drained, once each and in that order. It had never lost a relay, both origins,
or a fourth edge.

`e2e/browser/random-faults.js` draws 20 faults from a seed. It reads frame numbers off the screen, as the other browser tests do, and
checks order, gaps, delay and moves after each. It is not in CI: it needs five idle cores, and a rare failure
needs many seeds to show.

## What it found

Seeds 101 to 114 ran 280 faults. Seed 112 failed: after its 17th fault Firefox stood at `reconnecting` for good, with no refusal and no
counters.

The drain in that fault was the obvious suspect, and innocent. The player had moved only three times, and its session had no
counters at all, so its loop had stopped at an earlier move, while the video element played on by itself. The loop awaits
`getStats()`, and a move closes the old connection from outside the loop. Our comment said that the call "rejects if closed
meanwhile", which nobody had tried:

| `getStats()`, then `close()`; 60 tries | Resolved | Rejected | Unsettled after 400 ms |
|---|---|---|---|
| Chromium | 60 | 0 | 0 |
| Firefox | 0 | 0 | 60 |

So any move in Firefox could end the loop, if the answer to its offer came during a reading.

| Option | Outcome |
|---|---|
| Race each reading against one promise of closing | Not built. That promise would keep every reading of a session that lasts for hours |
| Do not await readings | Not built. Each would be seen a tick of 50 ms later, and so would a dead edge |
| **Closing ends the reading under way** | Chosen. A unit test has a peer that never answers |

A stopped loop had also passed a pause of 3 s, because the gap was under P5's 5 s. The check now demands a move after such a fault.

After the fix, seed 112 and the new seeds 115 to 130 passed, each run once. [The manual](../docs/player.md#measured) has their gaps.
