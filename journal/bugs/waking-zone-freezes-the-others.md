# A zone that wakes freezes the other zones' viewers

State: partly fixed

Found by: the lab, in both runs of [500,000 viewers](../half-a-million.md) that did not collapse

**How it showed.** From 0.6 s after the stopped zone was woken, viewers at the other zones' edges froze: 37% of them in the second run, and for 0.4 to 1 s in those that we looked at. Two seconds after the waking, 13 edges were degraded in one run and 27 in the next.
They handed all their viewers over. The pilot with 18 edges showed none of this.

**Cause.** Leases lapsed behind the fleet's own packets, on links that the lost zone's viewers had nearly filled. The runs' records show this much:

- It was not the feed. In the first run, the share that froze was under 2% at a third of the edges, and over half at seven. At one edge, sessions froze in groups by their backups.
- A surviving machine's packets went from 30,000 a second to 57,000 at the median. The machines that froze were mostly the slower ones, which stopped at 42,000 to 50,000.

The simulation, with a limit on each edge's packets, showed three sources.

| Source | Fix |
|---|---|
| Every session needs work at once. Two thirds get a backup again. The others' pacts between the two surviving zones are all ended for a panel with the third | Sessions take turns (`owner/pace.go`). An edge gives a tenth of them a turn each second, and more while its calls are prompt, so an idle link is through them in 2.4 s. Pacts are ended a few at a time |
| Once a renewal was 50 ms late, each session with a [flag](../cut-off-zones.md) checked its viewer every 60 ms. That is more packets than the thin stream has, so a short queue became a lasting one. Only sessions with a backup abroad have a flag, which is why those without one in the woken zone froze more | The check waits until its answer is needed, a viewer's round trip before the flag would be raised |
| A woken edge answered the checks in its socket. The Go client took each answer for a slower path of its present edge, and checked that edge again, about six times | It forgets its checks when it follows a backup |

**Figures.** Viewers of 360 who froze for over 0.4 s in `zone-wakes-beside-full-links`, as the mean of 12 seeds, and the seeds in which nobody did. The first row lacks the client's fix too.

| | Links 75% full | 82% full |
|---|---|---|
| Before | 316, and 0 seeds | |
| Turns alone | 173, and 1 | |
| The later check alone | 0, and 12 | 189, and 3 |
| Both | 0, and 12 | 31, and 8 |

The client's fix took the first quarter of a second from 3,300 packets a second to 2,500, where 1,600 are usual.

**Cost.** After a backup's return, an edge with over 16 sessions has it again for the last of them after about 3 s, or 10 to 20 s if its calls are late. It was under a second.
An edge that drains or is degraded takes no turns, and neither does a session in the interim. Nor do sessions whose pact has lost an arbiter, since the zone may be about to fail.

**Wrong guesses.** We first blamed only the recalls, and paced those at 250 sessions a second (commit d4d085d8). The next run was no better, since the pacts and the checks were left.
We then suspected the relays. A limit on bits in place of packets showed little, because keyframes alone filled that link.

**What is left.** The fix has not been run at full size. The woken nodes also answer all the connections and gossip that have waited for them, which is about 200 packets an edge in the simulation.
That swamps a link for 90 viewers, so the schedule limits the links only after it. Its share in the large runs is not known.

**With [the long term](../term-follows-the-risk.md) while a zone is silent,** no pact failed in the two traced seeds that still fail. The schedule fails 2 of 96 fresh seeds with and without that.
In those, 4 and 14 of 360 viewers had a gap over 0.4 s, where 8 and 18 had in the two seeds that failed before. We take the rest for the link's own queue, behind the first 16 turns.

**Tests.** `zone-wakes-beside-full-links`, `TestSessionsGetTheirBackupsAgainQuicklyUnlessCallsAreLate` and `TestAnEdgeThatWakesAndAnswersOldChecksPromptsNoNewOnes`. The schedule's links were set to 70% after it had failed at 80%. They are at 80% again, where 1 seed of 48 fails.
The expected failure, `zone-wakes-beside-fuller-links`, had 85%, where 4 seeds of 10 failed. With the long term it no longer did, so it now has 98%, and `zone-wakes-beside-nearly-full-links` has 85%.
