# A node that is origin and edge said `full` at a quarter of a core

Ids: doors-12

State: fixed

Found by: a model tester (doors)

**How it showed.** With 24 senders on its shard, such a node refused 57 of its first 150 viewers for want of processor time, while 26% busy.

**Cause.** All of a shard's time was divided among its viewers, so each of the first few seemed to cost several percent of a core. The senders' packets were charged to them on the path in the same way.

**Fix.** A shard counts the RTP packets that it reads, which only senders send. Their share of its reads and ticks is a fixed cost, and their packets are overhead.

**Cost.** None known. The share is rough, but only the price of a further viewer depends on it: the sum is measured.

**Test.** `TestTheSendersTimeIsNotChargedToTheFirstViewers`, in which 21 of 300 were admitted before.
