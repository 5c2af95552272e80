# Campaigns of random faults have findings that are not traced

State: open
Found by: a test, ten seeds of the outside campaign on real processes, shortly before 138626ad

Only two of the ten had no finding. There was no time to tell bugs from mistakes of the checker, and none has a test in the project. They ran in real time, so a seed does not repeat them, and a deterministic test needs a cause first.

| Seeds | Finding |
|---|---|
| 9103, 9109 | The latest timed message is missing. In 9109 [the only origin had restarted](only-copy-of-a-message-dies.md) |
| 9103, 9105, 9107 | Webhooks come in an impossible order. That did not recur in 9103 and 9107 at 872eb005 |
| 9109 | The audience's peak falls. [The only origin had restarted](only-origin-loses-the-peak.md) |
| 9102, 9104 | Stock viewers are dark for good: apparently N33, and with no usable edge |
| 9107, 9108 | Frames are lost, and video is late |
| Not recorded | The session log has two lines for a session. One cause is trace-8 of 872eb005 |

Model testers also left these leads. A lone origin refused senders for 5 s as having no processor time, after a pause of 7 s.
7.1 AAC by RTMP ended a feed. One replay lacked 17 stored pictures after both layers had paused. By its code, the player drops a refusal that comes after its search was called off.

Thirteen more campaigns at 872eb005, with far zones, TCP and ICE restarts, showed no damaged or repeated frame, no excess keyframe request and no missed revocation. Those testers' leads are not traced either. Edges went on dialling stopped relays, and their goroutines rose from 80 to 150 over 60 replacements. Origins of two releases sent `takeover` after `ended`. Stalls of a sender twice cost confirmed messages, which [is fixed](long-takeover-loses-messages.md). GStreamer 1.22's `playbin` played no HLS. A far zone had a gap of 5.5 s after two faults.
A ladder's feed of one slide in 3 s was ended as over 2 s behind. Distant stock viewers lost frames after ICE restarts. `faults/bad-viewers` missed its limit on memory at 300 viewers, and `e2e/upgrade` failed once on a busy machine, with its output lost.

A model tester's 32 campaigns at bee984ae, with about 9,000 viewers and 25 million frames, showed no damaged, repeated or reordered frame, no excess keyframe request and no missed revocation. Five stock viewers' delta frames lacked their reference; the four that were traced came during their own ICE restarts. [That was the test client's fault](delta-frames-after-a-jump.md).
That tester and two others left these leads, none of which was traced:

- Posts got `not-live` for up to 0.6 s after a sender of one picture a second had reconnected. That [is fixed](long-takeover-loses-messages.md).
- An edge whose packets of over 1,400 bytes to other nodes were dropped lost half or more of its stock sessions at a drain.
- One stock viewer went dark after an ICE restart and a drain. The total of `sessions` was twice one short, and `refusals` was too high in a fleet of two releases.
- With every edge stopped, the player once did not fall back to HLS. A jump of a commentary's timestamps once froze the main video for 3.8 s.
- One drain took 12 s while a viewer had an ended stream.

Testers of the later fixes left two more. Only 14 of 38 sessions were covered 6 to 8 s after a cut of half a second. One newcomer waited 4.3 s during two faults.

[Ten campaigns at 21062215](../last-checks.md#a-record-with-fresh-seeds) have further findings, most of which were traced.

Eleven campaigns at 14c28157 (seeds 59101 to 59111; 3,000 viewers and 10 million frames) showed no damaged, repeated or reordered frame. Three found nothing. None of these was traced:

| Seeds | Finding |
|---|---|
| 59109 | A broadcast's total of sessions fell from 252 to 174, and stayed too low, after an edge drained and the origin was killed 0.4 s later. That has [a record of its own](drain-beside-a-dead-origin-loses-totals.md). Doors also said that an edge was being emptied while another served |
| 59102, 59103, 59106 | Stock viewers froze for 6 to 8 s, in a split or as their edge paused together with another fault. Two lost their video for good |
| 59104 | Both edges of a fleet lost power together, and all their stock viewers stayed dark, as they must |
| 59106, 59108, 59109 | Under half of the sessions counted as covered, 6 to 18 s after a fault. The checker leaves out those that are covered in the interim, which may be all of it |
| 59110, 59111 | In a split, two of our clients lacked a stream for 6.5 s, and nobody had one for 8 s |
| 59102 | The count of viewers was half of the true one, 17 s after a standby sender was cut off |

Of 500 seeds each of `outlive-zones` and `outlive-unwell-edges` at 78928a90, one failed. In seed 105 of the second, one session was not covered after the calm period. A client had opened a new session a second before.
