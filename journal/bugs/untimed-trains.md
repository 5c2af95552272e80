# An edge on loopback said `full` to joiners on jittery links

Ids: none; N51 of f187c207

State: partly fixed

Found by: the lab's `links/tight-uplink`

**How it showed.** Some 70 viewers into a wave of 200, the edge set a limit on its path and refused 9 to 24 as `full` (P4). That happened in five runs of seven, and in none of four at b88c99b.

**Cause.** A full path drops feedback, so an edge takes it for a sign if hardly any train is timed while the traffic grows. But a train is timed only if it finds its viewer's link idle, and joiners on jittery links are sent padding for up to 3 s.
Their jitter also gave the vote. So the edge heard silence, and cut, while the reports said that nearly all had arrived.

**Fix.** It is no silence if over half of the packets are reported to have arrived, with no more loss than the viewers' own links explain (`overload/path.go`).

A second cause then showed. A wait that a viewer's own link explains was not counted as a queue, but still counted as a burst that had outrun the path. That set a limit in about one run of four,
and is the likely reason why some runs froze up to 86 viewers at one keyframe. Such a wait now shows nothing.

**Cost.** None was measured. A path that is really full, with a queue that loses nothing and lets the reports through in time, is now found only by its waits or its first loss.

**What remains.** On busy cores, none of 24 runs of the scenario's first 11 s refused anybody, but four set a limit. In three of those one or two lone trains had waited for longer than the links' scatter explains.
Of four whole runs, one set a limit at 50 viewers and refused 79, most as a `rush`. That one was not traced; the rules for a crowd's requests are the likely cause. Another missed the floor on clean viewers.
We tried asking for three timed trains before a burst counts, among links that scatter by 5 ms or more, in the controller's model with 30 to 100 viewers on jittery links. It found narrow paths as often as before.
But that model set no false limit with or without it, in 420 runs of each, so nothing showed that it helps, and it was left out.

**Tests.** `TestACrowdWhoseTrainsArriveUntimedIsNoSilence` and `TestAWaitThatAViewersOwnLinkExplainsOutrunsNoPath` in `edge/overload`. Each fails without its fix.
`TestOneViewersLongerWaitOutrunsNoPathEither` is expected to fail.
