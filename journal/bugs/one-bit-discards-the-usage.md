# One wrong bit discarded all usage, and no reading said so

State: fixed

Found by: a model tester (restore-13)

**How it showed.** With one bit changed in a lone node's `usage.log`, `/usage` fell from 301,131 bytes to 0, with an empty `unreached`.

**Cause.** Any error set the whole file aside, although each line has a checksum and entries merge in any order.

**Fix.** Every start merges the whole lines of the files that were set aside, also by 0.8.0. Damaged files of orders and members keep their whole lines too. A node that has no other keeper to read names itself in `unreached` while such a file is there.

**Cost.** What only the damaged line held is lost, and after a rewrite one line holds every entry. The operator ends the flag by removing the file.

**Test.** `TestADamagedLedgerKeepsItsWholeLinesAndALoneNodeSaysSo`.
