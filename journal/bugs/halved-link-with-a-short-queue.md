# A halved link with a short queue freezes a stream that has temporal layers

State: partly fixed

Found by: the schedule `halved-link`, in 4 of 200 seeds with queues from 100 to 500 ms. The three whose queues were read had 101 to 106 ms

**Cause.** A viewer thins once its frames wait at the edge, which they do only when the link's estimate has fallen. That took 0.5 and 0.8 s in the two seeds that were traced, and the queue overflowed meanwhile.
The repairs then keep about 80 ms in the queue, so some of them are lost too. In one seed a hole was still open when the viewer gave it up.

| Queues | Seeds with a gap over 0.5 s |
|---|---|
| 150 to 500 ms | 1 of 200, with 519 ms behind a queue of 169 |
| 60 to 110 ms | 23 of 30. In 16 a viewer froze until the end, since no keyframe comes |
| The same, thinning also once four repairs in a row have failed | 18 of 30, and 9 |

That rule was left out. It would cost frames on every link that loses much, and the pacer would still overfill such a queue. A fix must learn the queue's depth for repairs, as `bwe/depth.go` does for trains.

**Fix.** A trace showed the estimate at 102 Mbit/s for 0.3 s after the first loss was reported, since it waited for twelve long trains. But a train that has waited, lost packets, and come evenly spaced gives the rate at once, and the depth of the queue too.
Trains then keep to half of that depth, and repairs to two thirds.

| Queues of 60 to 110 ms | Seeds with a gap over 0.5 s |
|---|---|
| Before | 19 of 30 |
| Such a train counts for six | 14 of 30 |
| It sets the rate | 6 of 30 |
| Repairs and trains keep to the depth | 4 of 30 |
| Two packets will do, if the last train's were as far apart | 11 of 200, for 13 of 1,200 viewers. Those were not traced |

A first try also asked for a wait beyond the jitter, and never fired: a link that is taken to be fast has its queue measured as jitter.

**Test.** `a-halved-link-overflows-its-queue` is an expected failure, with queues of 60 to 110 ms. `halved-link` first drew them from 100 ms, and now does from 200.

**Review.** A model reviewer who did not write the change found the schedule narrower than it was: it was changed after it had failed, and the fault stays. The known issue says so truly.
No schedule has queues from 110 to 200 ms. There 3 of 60 seeds had a gap over 0.5 s, each for one viewer of six.
