# A new secret or host name gave a node an empty state directory

State: fixed

Found by: a model tester (restore-2 and restore-9, and a lead on namesakes)

**How it showed.** After `SPILLWAY_SECRET` was replaced, every node took `NAME+2`. Usage fell from 250,463 bytes to 0 with an empty `unreached`, and a revoked holder played. A lone node under a new host name lost its usage and orders.

**Cause.** A directory was known by the node's name and by its secrets or their file, and the variable has no path. What a node did not recognise, it took for empty, as with [a damaged ledger](one-bit-discards-the-usage.md).

| Option | Verdict |
|---|---|
| One mark for every user of the variable | A second fleet on the machine would take a stopped node's directory |
| Merge each kind of file from the fleet's other directories | It cannot do a spool or webhooks, and finds nothing under a new secret |
| **A seat: `--name` as given, and `--gossip`** | Chosen. I thought that two nodes with one seat cannot run on one machine at once, but [containers can](container-takes-another-roles-directory.md) |

**Fix.** The variable's mark is the seat. A node with no directory of its name renames its fleet's free one with its seat. Namesakes prefer their own seats, in whatever order they start.
Directories of 0.8.0 have no seat, so usage and orders are also merged from the fleet's other directories, as revocations were.

**Cost.** A new fleet that is started in an old one's place, with the same name and address and its secret in the variable, inherits the old one's state. It always did with the same `--secret-file`.
A directory of 0.8.0 needs one start under its old secret. If the upgrade itself changes the host name, the spool and unsent webhooks stay behind.

**Tests.** `TestANodeFindsItsDirectoryUnderANewSecretOrHostName` and `TestANodeTakesUsageAndOrdersFromItsFleetsDirectoryWithoutASeat`.
