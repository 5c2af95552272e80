# When a link narrowed, the first limit silenced a few viewers

State: fixed

Found by: `narrows-under-a-few`

**How it showed.** A link without a stated rate narrowed to under half of its load. A few of its 30 to 48 viewers then heard nothing for over 0.6 s, and made a new offer. Some also froze for over 3 s.

**Cause.** Under the first limit, repairs took nearly all of the path, and a round of ticks took up to a second. Heartbeats leave only in a viewer's tick.

- Ticks are meant to have half of a full path. Their credit, of which repairs draw, was earned without a limit, and stood at 1,024 packets. That was 0.4 s of the new path with no tick at all.
- The credit was counted in packets. Ticks had little but audio to send, and each viewer asked for 35 kB of a keyframe, so half of the packets were a tenth of the bits.
- Most of those repairs were for a top layer that the viewer had left or was leaving.

| Step, each on top of the last | Seeds that fail |
|---|---|
| Before | 31 of 200 |
| The credit is bounded by the present limit | 7 of 100 |
| It is counted in the path's time | 16 of 200, none of them with a long gap |
| A late edge gives no grace to repairs of a layer that is being left. And while ticks are overdue for the path, our clients get a heartbeat every 0.2 s ahead of them | 0 of 200 |

We had guessed that heartbeats alone were lacking. The last two changes were not measured apart.

**Cost.** A shard whose ticks are overdue for the path goes through its sessions 20 times a second, and sends up to five small packets a second to each that hears nothing else.

**Tests.** The schedule `narrows-under-a-few`, and `TestLargeRepairsLeaveTicksOfSmallPacketsHalfOfANewLimit` in `rtc/transport`.
