# On a path shaped by a token bucket, a full edge never settled

Ids: crowd-2; N46 of f187c207

State: partly fixed

Found by: a model tester (the fixes to doors and crowds)

**How it showed.** One edge without `--max-mbit`, behind `tbf rate 20mbit burst 600k`. 52 viewers played, and 120 more kept asking. From 15 to 50 s after they came, the edge shed 13 times,
and 27 of the 52 froze for over 1 s. With `burst 30k` or `--max-mbit 20` it shed none.

**Cause.** A burst passes at the bucket's peak rate, and one interval of that raised the path's best rate. Each shed refilled the bucket, so the next probe passed too.
No probe can tell a bucket from a path that has widened, since the media that it holds back refills the bucket.

**Fix.** `overload/shaper.go`. An overflow well below the rate of the bursts marks the path as shaped, if the path still carries all that it did in the last two groups, or has overflowed at that rate before and been raised since.
Bursts then raise the limit no more for 40 s. That doubles with each further overflow, up to 5 minutes.

On processes, in one run: 2 rounds of shedding in those 35 s, and none of the 52 froze for over 1 s. `token-bucket` passes 48 seeds of 48.

**Tries that failed.**

- Waiting for a second overflow always. It can come 12 s after the first, and 4 seeds of 50 still shed late.
- Counting a smaller rise between two overflows. A path that narrows is cut in several steps, and 4 seeds in 50 of `squeeze-bits` were then held after it had widened.
- Comparing only with the group before the last. A narrowing during a ramp then passed for a bucket in 5 seeds of 20 of `narrows-briefly`.

**Cost.** A path that narrows for a moment while its audience grows can still pass for shaped, if the overflow is measured too high: 1 seed of 48. The edge then says `full` for 40 s. (`a-limit-lasts-over-10-seconds`)

**Open.** The first overflow remains, and so does one after each hold, since only seats can show that a shaper has gone. Each sends the newest viewers away. `--max-mbit` prevents both.

Later, [higher layers took over the trying](../unstated-links.md), by 1.7% a second, so a stream that has them loses no seat after a hold.
A policer gives no warning before its first overflow. Layers therefore rise by half at a time. In about one crowd of six, some viewers still freeze once (`a-policer-gives-no-warning`).

**Tests.** The schedule `token-bucket`. `a-shaped-path-overflows-again` is expected to fail.

[The bound on a path's queue](deep-queue-keeps-collapsing.md) does not help, since the seats are given while the bucket still hides the queue. `long-token-bucket` failed 8 seeds of 8 with and without it. There was no time for seats that can be taken back.

**With stock players paused.** In one run each on a shared machine, a crowd of 1.5 times a policed link of 43 Mbit/s froze nobody and sent nobody away. One of 1.9 times a link of 71 Mbit/s, which came within 8 s, still froze 135 of 188 viewers for over 1 s.
Eighteen of our clients were sent away, and nine stock players had gaps of 3 to 10 s. All stock players played at the end.

**A fast crowd.** On a quiet machine, 3 of 8 runs with 1.5 to 2 times a policer's room sent 21 to 36 viewers away. [The cause is traced, and seven changes were tried](../full-edges-on-a-quiet-machine.md). None was better on the whole. `a-rush-is-seated-beyond-a-policer` is expected to fail. Of its first 200 seeds, 108 send viewers away, 156 freeze some for over 1 s, and 4 leave a long gap without a reason.
