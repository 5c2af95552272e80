# A second fault while a mover waits

**Problem.** One of 46 random runs broke P4 by 6 ms ([fault-campaign.md](fault-campaign.md#the-campaign-repeated-once-more)): a mover's new edge
lost its feed just before the keyframe that the mover was waiting for. Random faults seldom land there, so more seeds would have told us little.

A mover asks 0.6 s after its last frame, and the gate's window is 2.25 s, so it waits at most about 1.7 s for a keyframe. **Whatever fails next may
therefore cost 1.3 s.** That turned a rare failure into a budget, which every kind of fault could be held against. `faults/edge-twice` and
`faults/origin-after-edge` close the window just before the first fault, and place the second 100 ms before the keyframe.

The longest wait after asking to move, less any time that the sender was down; 600 viewers, a 40 ms round trip, one run each:

| The second fault | Before | After |
|---|---|---|
| The new edge loses its feed | **3,258 ms** | 2,276 ms |
| It pauses | 2,688 | 2,244 |
| It is cut from its viewers | 2,673 | 2,260 |
| It is killed | 2,686 | 2,315 |
| The origin pauses | 1,999 | 2,084 |
| The origin is cut off | 2,943 | 2,730 |
| The same, downwards only | **3,702** | 2,768 |

The last row was a broken promise that no random run had found.

## An edge that loses its feed

| Option | Verdict |
|---|---|
| A mover that has waited 2 s asks another edge by itself | Not built. It cannot tell an unfed edge from a sender with a long keyframe period, and would double every rush. It would also be written twice, in Go and in the player |
| The edge closes such sessions | Not built. A stock client would lose a session that a change of relay would have saved |
| No heartbeat for such a viewer after 150 ms unfed | Not built. On long links a healthy edge's last word from an origin is always older than that |
| **A heartbeat only if the edge has been fed since the last one** | Chosen. It needs no threshold, and works with every client that moves |

## The door of the first edge

The other 450 ms in the first four rows went on asking the paused edge's own door, which the second answer had listed because membership had not
missed it yet. The ticket already names that edge, so doors now leave it out.

## An origin that is cut off

Its children went on reporting for a second after they had stopped hearing it, so it thought itself attended. A report now says so, in a flag that
older nodes ignore. The wait before it sends its senders away fell from 1.25 to 1 s, which still lets an edge 150 ms away dial it when every relay has died.

**Not built:** an origin that stops its reports as soon as it is deserted, so that our publishers leave after their 600 ms. It would gain 0.4 s. But OBS and ffmpeg
would not notice, and a distant fleet that had only lost its relays would lose frames to a needless change of origin.

## Faults in pairs

One bad pair suggested others. A throwaway script drew pairs of faults up to 2.4 s apart, eight pairs a run, for 360 witnesses on thin streams.
`random-pairs` now does much the same.

| Runs | Pairs | Result |
|---|---|---|
| 24 | Any two of edge, relay, origin and sender | One broke P2 on the wire; two were void |
| 11, after its fix | A drain and anything else | Three broke P2 on the wire, one of them void; three more were void |
| Those four seeds again and six new ones, after the fixes | | All passed |

All four were [hand-overs of a line with no frame to send](drain-hand-over.md#lines-that-cannot-carry-the-cursor). No viewer's decoder saw them.

A second search, with layers that leave the sender up to 90 ms apart, found one that decoders did see. An origin was drained, the sender was back within 50 ms, and its slow
layer opened the new publication with frame 1199 when the fast one had sent 1201. Viewers on their way up from the fast layer stepped back.

| Option | Verdict |
|---|---|
| The origin drops frames that lie before its first | Not built. It costs the slow layer a group, and fails if that layer's keyframe is the first to come |
| Compare sender reports across publications | Not built. None has come by the first frame |
| **Enter a new publication on the same layer** | Chosen. Each layer is in order by itself, and a later switch compares aligned positions |

We first wrote off the viewer that changes edge at that very moment as too rare. It turned up within the hour: three movers saw frame 624 twice. A mover has no layer to
keep to, so it now passes over a publication's first keyframes if they lie within 400 ms of its cursor. That costs it one group, and only after a sender was away for under 200 ms.
Drains took three tries:

| In a drain | Outcome |
|---|---|
| Neither edge passes over that keyframe (`7ee3584`) | The repeat remains possible |
| Both do, and the old edge plays on (`0477b35`) | No gap. But in one run of six, 12 viewers got three frames twice on the wire: the new edge had begun at the old publication's last keyframe, which the old edge's slower layer never reached |
| **The old edge stops there, and the new one waits** | Chosen. It can only cost time |

**Tried and dropped.** Viewers on links of 600 kbit/s or less sometimes ran 1.0 to 1.2 s behind for a moment. We had narrow links skip to the next keyframe after 500 ms of waiting.
In one pair of runs each, all void, the same three violations remained, and in the other scenario 74 viewers froze where 22 had. We did not trace those that remained.
