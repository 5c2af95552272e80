# With 400,000 viewers, too many leave a healthy edge or freeze

State: open

Found by: [three void runs of `scale/breadth`](../the-collapse-at-400000.md)

**How it shows.** In the latest run, 0.30% of the viewers left a healthy edge, where the limit is 0.1%. And 97.27% were clean, where 99% are needed.

**Causes.** That run's record lists them. [False bottlenecks](bursts-pass-for-a-shared-link.md), [a burst behind a keyframe](burst-behind-a-keyframe.md) and [the origin's gap](../waits-in-a-failover.md) have been worked on since, and the scenario has not run again.
About 2,500 viewers meet two edges' deaths, and each costs them over 1 s because of the long term. That alone is over half of what the limit allows. Most of the rest were on machines that were slow, robbed by their hosts, or at their network's limit.

**Test.** There is none. It has shown only on 68 machines and more.
