# A passing burst of the bitrate sent viewers away

Ids: fleet-3; N56 of f187c207

State: partly fixed

Found by: a model tester (the fixes to feeds and seats)

**How it showed.** A one-layer stream tripled its bitrate for 0.83 s in every 5.2 s, at an edge whose pictures took 17 of its 30 Mbit/s. At each burst the 8 newest of 34 viewers were sent away and heard `full`: about 40 sessions in 25 s. b88c99b ended none.

**Cause.** 77e5c2d put a rise of the bitrate into the viewers' demand at once, so that layers fall in time. But the same demand prices admission, holding back and shedding, and it falls slowly. So a burst counted as an overload for seconds after its end.

**Fix.** A rise costs layers and nothing else. `Viewer.Demand` and `Viewer.Sending` are means again, as in b88c99b. `Viewer.Rise` carries the rest, and counts where layers are shared out and the pace is set.

**A try that fell short.** With the rise left in `Sending`, the script sent nobody away, but the newest were held back as surplus. Pictures stood for over 1 s in 9 of 12 seeds of the new schedule.

**Cost.** A lasting rise that not even the lowest layers can take is met by refusing and shedding only as the mean catches up, as in b88c99b. A burst can still lower layers.

**Tests.** The schedule `bitrate-bursts`: viewers were sent away in 20 of 20 seeds before, and in none now. `bitrate-rises` still passes. The script ends no session, and its worst gap is 0.1 s; with single frames of 40 times the size, 0.6 s. In the script of record-18 the longest gap is 1.8 and 2.1 s for a rise of 2 and 4 times.

**A limit.** With `--max-mbit 8` in place of the schedule's 9, the bursts queue for longer. Nobody is sent away, but a picture stands for over 1 s in 5 of 20 seeds. With rises ignored altogether, it does in 11.
Three of those seeds were traced. The burst is far more than the link carries, so its frames wait 0.7 s at the edge, and the viewer skips to the next keyframe rather than run a second behind.
That is the rule for any link that is too thin, and breaks no promise. `bitrate-bursts-tight` holds 20 such seeds to P6, and `TestKnownIssues/a-burst-in-the-bitrate-freezes` is expected to fail.

**Longer bursts.** One of 5 s still ended sessions, since the mean follows within that time. [None of under 10 s does now](../meeting-a-shortage.md), and the schedules `scene-cut` and `scene-cut-is-thinned` hold that.
The freeze above remains, for a sender that has no disposable frames. The known issues list it as a limit, since the link cannot carry those bits.
