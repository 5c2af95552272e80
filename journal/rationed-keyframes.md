# Rationing keyframe requests

**Problem.** A sender is asked once in 2.25 s at most. With 160,000 viewers the senders got 141 requests where the faults needed about 20, so viewers whose edge had died seldom found the request unspent.

**Who asked.** Joiners on clean links ask for nothing. Viewers who had lost a frame asked, and so did those who fell to a lower layer. From 98 s on, every viewer who was moved for balance did, because its new session had no keyframe yet.

**The rule.** It is in `edge/cache/requests.go`, and holds where a layer's last group was no longer than 2.1 s.

| Viewer | Asks |
|---|---|
| It has no picture, or its layer has stopped | At once |
| Its last session still plays | Not at all, unless the keyframe is overdue |
| It has lost the keyframe that it waited for | As any other, but it may draw up to two rations early |
| Any other | Once in 12 s, counted from any keyframe off the beat, and only from 0.6 s into a group until 0.8 s before its end |

A request that must wait is kept, and made if the keyframe does not come. An edge whose viewers are mostly troubled, or that is not well, spends no ration.

| Choice | Why |
|---|---|
| The edge decides, and not the origin's gate | Only the edge knows who asks. Every edge sees the same keyframes, so they agree without a new message |
| A ration, and not none | In a small audience a lost frame is rare, and is then still answered within 0.9 s |
| Only in the middle of a group | A request shuts the gate for 2.25 s. From there it leaves no later mover over 1.4 s from a keyframe, if the sender keeps its beat. One that begins its period anew leaves up to 2 s |
| No ration with rarer keyframes | A viewer who has lost a frame would freeze for the rest of the group |

## What it gained and cost

The machine was shared and busy, and its host can steal time.

`scale/event` with its faults, 1,000 viewers, ten edges and about a tenth of its bitrates, in one run each. The second has the budget for moves too.

| Build | Requests at the senders | Gap when an edge dies, p99 | Clean |
|---|---|---|---|
| 0.8.0 | 70 | 1.70 s | 99.8% |
| With the ration | 13 | 1.11 s | 98.5% |

All freezes after the last failover in that run were at viewers who had migrated twice, to an edge that gets none of their feedback. They wait for the next keyframe after each lost packet, and now get fewer by chance.

900 viewers for 50 s, with keyframes 2 s apart. Three tenths each lose 0.4, 1.2 and 5% of their packets, in bursts. Each row has two seeds.

| Build | Requests at the sender | Time frozen | Viewers who froze for over 1 s |
|---|---|---|---|
| Without the ration | 6 and 6 | 2.08 and 2.01% | 38 and 31 |
| With it | 2 and 1 | 2.19 and 1.96% | 23 and 28 |

So no cost showed on such links. Repairs mend nearly all of their losses, and that run had few requests to ration. A viewer who does need a keyframe waits up to 2 s, where it waited a round trip if the gate was open.

At 45% loss the ration did cost, because the keyframe that a viewer waits for is often lost too. These are stalls of over 3 s in 600 runs of the sender's model, with and without a side stream.

| Who needs no ration | Stalls |
|---|---|
| Everybody | 10 |
| A viewer who has kept asking for 2.1 s | 30 |
| For 1.2 s. But most viewers who lose a frame early in a group would then ask late in it, which is worst for movers | 11 |
| A viewer who asks again just after the keyframe that it waited for. This was chosen at first | 7 |

That exception let [one viewer spend every request](bugs/one-viewer-spends-every-request.md). Such a viewer now only draws later rations early, so the rate stays bounded. The same 600 runs gave these stalls.

| A viewer who has lost the keyframe that it waited for | Stalls | Its requests in the first minute |
|---|---|---|
| Needs no ration | 8 | Every one |
| Is like any other | 63 | 6 |
| Draws one ration of 10 s early | 34 | Up to 7 |
| **Draws two rations of 12 s early** | 18 | Up to 7, and then 5 |
| Draws any number early, but keeps to the middle of a group | 14 | Nearly every one |

The first two tables were measured with a ration of about 10 s, and without this exception.

**Not done.** Where keyframes are rarer, a move for balance still asks for one, since it could otherwise never be made.
