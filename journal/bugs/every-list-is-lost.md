# Revoked holders get in while no running node has the list

Ids: K27 of 46529776

State: open

Found by: reading the design

**How it shows.** Every node is stopped, and the voters start with empty or old disks. Holders who were revoked get in until a node with the list returns. If any node runs on, [the voters take the list from it](voters-lose-their-disks.md).

**Why it has no fix.** Voters with the disks of an earlier moment are exactly the fleet of that moment, and the holder's token is no newer. That fleet had to admit the holder. Whatever tells the two apart must be stored somewhere else, and must be read before the first token.

| Option | Verdict |
|---|---|
| Wait for every node that the voters have ever known | An empty disk knows none. With old disks, one lost edge would close every door |
| Have the operator declare a new fleet | It catches empty disks, but not old ones, and every first start would need it |
| Put the list's version into tokens | The revoked token is older than its revocation |

`--revoked-file` is such another place.

**Test.** `TestARevocationOutlastsEveryDiskThatHadIt` in `internal/node` is expected to fail.
