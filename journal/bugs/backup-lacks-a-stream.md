# A session goes to a backup that lacks one of its streams

State: fixed

Found by: a model tester of the record of requests

The find is ledger-1 of f187c207. Half of a stopped edge's stock viewers lost one of their two streams for good, although their other backup had both.

**Cause.** A backup reported one bit for all its streams, and only our own clients were moved for a stream that their edge lacked.

**Fix.** `findHeir` asks the next backup while the first is behind. An edge that lacks one of a stock session's streams proposes it to its higher backups, and takes only the verdict `Ready`.

**Cost.** While no backup has them all, each such session is proposed four times a second. A lower backup is not used, since some clients would end the whole session there.

**Test.** The schedule `outlive-a-lacking-backup`.
