# A backup and its arbiters that fail together stop a healthy edge's viewers

State: partly fixed

The owner cannot tell this from being cut off while the backup takes over, so it stops when its lease ends. That is the price of never repeating a frame or an index.
Our clients ask again. A stock client gets STUN error 403 at its first check after 1 s.

With one arbiter, two failures were enough. With [a panel](../arbiters.md), the loss of one machine, of one zone, or of half of a small fleet is not. Nor are two nodes, unless one is the only origin.

It still happens when the backup fails with three of four origins and relays, or with one of two and every tie-breaker.
The known issue `a-backup-fails-with-most-of-its-arbiters` in `internal/sim` shows it by killing three of five nodes, and `migrate-stranded` checks the fallback.
A model tester needed the death of four of six nodes for it, in history-18 of f187c207.
