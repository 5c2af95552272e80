# A halved link with a short queue freezes a stream that has temporal layers

State: open

Found by: the schedule `halved-link`, in 4 of 200 seeds with queues from 100 to 500 ms. The three whose queues were read had 101 to 106 ms

**Cause.** A viewer thins once its frames wait at the edge, which they do only when the link's estimate has fallen. That took 0.5 and 0.8 s in the two seeds that were traced, and the queue overflowed meanwhile.
The repairs then keep about 80 ms in the queue, so some of them are lost too. In one seed a hole was still open when the viewer gave it up.

**Not tried.** Thinning as soon as repairs fail in numbers would react about 0.3 s sooner. It would also cost frames at every burst of radio loss.

**Test.** `a-halved-link-overflows-its-queue` is an expected failure, with queues of 60 to 110 ms. `halved-link` has those from 150 ms.
