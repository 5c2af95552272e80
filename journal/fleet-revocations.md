# Revoking through the admin API

**Problem.** Revoking meant copying a file to every node. A revocation that the API has confirmed must reach a node that was down, and survive a restart of all nodes. Nodes had no disk.

| Option | Verdict |
|---|---|
| Every node appends to its `--revoked-file` | That file is often read-only, as in Kubernetes, or is overwritten by configuration management. A node cannot tell a line that the operator took out from one that it has missed |
| Gossip | It says nothing of what is on disk, nor when a new node has heard all |
| Raft | A leader, a log and a large dependency, for changes that need no order across holders |
| A register for each holder, kept by a majority of the voters | Chosen. The voters are a fixed list already. A change reads a majority, takes a higher stamp, and is written to all nodes |

## Who may answer

A node that starts reads a majority of the voters before it accepts a token. A voter that has started may have an old or empty disk, so it does not count towards that majority until it has caught up itself.
After a restart of most voters there is no such majority, so an answer from all of them also does.

At first a voter's file said that it had once caught up, and a voter with such a file counted at once. A disk that is restored from a backup says the same.
If that voter, and one that had missed a change, started while the third was down, doors admitted a holder whose revocation had been confirmed.

| Option | Verdict |
|---|---|
| Trust the file, and tell operators to delete it after a restore | It gives a wrong answer when they forget |
| Detect a restore by the file's inode and change time | A snapshot of the disk keeps both |
| Confirm a change only once every voter has it | Nobody could be revoked while one voter is down |
| **Trust no disk until its process has caught up** | Chosen. If one voter is dead and another restarts, doors that start must wait until the dead one runs again. An empty disk will do for it |

Only the check of a token waits. An edge that has not caught up still takes viewers from doors that have, so a restart during the loss of the voters costs no seats.
A fleet in which no node has `--state-dir` can have confirmed nothing, so it never waits, and behaves as before.

## A wrong guess

I let a node refuse from its own disk before it had caught up, thinking that a refusal is always safe. The schedule `revocations` failed on about half of its seeds: a node that had missed an undo told the holder `revoked`, which players take as final.
Now such a node says `unavailable` to everybody.

## When every voter loses its disk

At first entries flowed only from the voters. If all came back empty, their doors and every node that started later admitted revoked holders for good, while the older nodes refused them.

Now a fetch carries the caller's name and a digest of its list. A caller that has read everything and still differs must hold more, so the voter fetches from it in turn. Equal digests also spare a restarted node the whole list.

| To close the time before the first such call | Result |
|---|---|
| A voter reads every member before it counts | One of 8 seeds failed. The voters had found each other, but gossip had not yet told them of any other member |
| Every voter waits after every start | Not built. A lone node's restart would cost its viewers 3 s more |
| **A voter that finds no file waits 3 s, unless a majority has caught up** | Chosen. Only a new fleet pays, once |

## Limits that I accepted

- A change is lost only if every node has lost it. If the only nodes that have it are away, or every voter starts from an old backup, doors admit the holder until such a node calls a voter.
- A running node that is cut off goes on with the list that it has. Stopping it would break the promises to every other viewer. The reply names the nodes that were not reached.
- An undone revocation keeps its entry, since a node that was down would otherwise bring it back.
- Each change rewrites the file. That is simple and atomic, and changes are rare.
