# An edge said `full` while it kept part of a learnt path free

State: fixed

Found by: `overload/stated-surge` with `edge_packets` overstated by 30%

**How it showed.** 342 refusals said `full` while the paths' busiest seconds were at 85%. They had carried 97% a few seconds earlier. A second run of the same scenario passed.

**Cause.** The edge had overflowed its path, learnt the true limit, and confirmed it by a probe. From then on it called every refusal by that limit `full`.
But the limit for newcomers is not the path's rate. It keeps 9% more free for 20 s after an overflow, it charges the overflow's repairs for some seconds after they have ended, and it counts demand that is only reckoned.
A probe fills the path for a tenth of a second whatever the mean load is. So the edge knew its path's rate, and did not know that the path was full.

**Fix.** The edge now records what its path really carries (`overload/usage.go`). A learnt limit gives `full` only if the busier of the last two seconds reached 91% of the most that the path has carried in a second, and 77% of the learnt rate.
Otherwise the viewer hears `measuring`. This one check stands behind all of the reckoning, so no margin or stale mean can make `full` untrue. No viewer is admitted or refused differently.
The check must hold wherever the seconds are taken to begin, since a keyframe that straddles two seconds lowers both. It must also hold for both bits and packets. A first version checked only the one that the limit named, and a further seed broke that: the edge had guessed the wrong one.

**Tests.** The schedule `overstated-crowd` overstates bits or packets by 15 to 60%, and applies the lab's rule for `full`. Before the fix 8 of 30 seeds broke that rule, and after it none of 60.
The simulation's general check of `full` had missed this, since it only asks that half of the path is in use.

**Not built.** Naming only the 9% margin as an estimate would have left the stale repairs and the reckoned demand. Ending the margin sooner would seat more viewers on a lucky probe, and a seat cannot be taken back.

**Cost.** An edge that stays a tenth below what an overflow once took says `measuring` for as long as it does. With the first version, in 10 of 60 seeds, that lasted over 10 s after the path was last full.
The lab accepts that while 20 viewers are asking, and would not for a smaller queue.

**Also seen.** Three of the 60 seeds fail for other causes, before any `full`. In two the video freezes for over 3 s: once the path overflows with under 50 viewers, too few to measure it, and once the edge paces itself to a tenth of its path for 2 s.
In the third, two viewers hear `queued` while the overflowing path holds up the grants.

At 7a6992aa, seeds 44 and 80 of `overstated-crowd` had a false `full`, and 17 a false `queued`. They were never traced. Seeds 1 to 84 all passed with 8841dd11 and layers chosen by whole groups, so there is no failing seed to expect.
Seed 2 had a late start or a gap of over 3 s in two earlier builds, which is [the overstated path](overstated-path.md).
