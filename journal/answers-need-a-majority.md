# Two answers need a majority of the voters

## The problem

`not-live` and a 401 for a wrong signature are statements about the whole fleet, and clients act on them: the first stops their search, and the second ends them. A node made both from guesses.

- It took seeds that refused connections for stopped. Behind a firewall that rejects, it was a fleet of one, and called a live stream not live.
- It judged its own secret by eight flags, set by who had answered when, and by whether it had carried a stream. Two nodes that had missed a rotation still refused good tokens while the good seed was away.
  Whether it had carried a stream was polled, so one test of this failed on 5 of 8 seeds.

## The design

A node gives either answer only while it reaches a majority of the voters, and otherwise says `unavailable`. Gossip is encrypted, so reaching a voter shows a shared secret.
For `not-live`, a voter also counts if this node saw it close a connection that the two had kept open. The first version left that out, and `side-stops` failed: after two of three voters had been stopped, nobody was told `not-live` again.
A node that wakes from a pause still lists its old members, so a 401 also needs some member's answer in the last 5 s. A missing, damaged or expired token is refused as before, since no secret changes that.

Readiness is now only a matter of availability. A node stays out of service if a majority answers under another secret, or if it has met nobody and any seed does. `sure`, `doubted`, `foreign`, `seedsDown` and `Confirm` are gone.

## Options

| Option | Why not |
|---|---|
| Count a voter that refuses connections as stopped | That is the bug |
| Half of the voters | With two, a stale node and a good one would both be right |
| All of the voters | One voter that is down would take both answers from the whole fleet |
| Take every node without a majority out of service | One of two seeds that came back with a wrong file would stop a broadcast |
| Count only voters whose address names one member | `--join` takes any address that answers, and the voters default to it. Such fleets would never give either answer, so a seed that answered its last call counts too |

## Costs and limits

- With two voters and one down, or in a minority, a token of another cluster gets `unavailable`. So does a stream without a sender, unless the node saw the others stop.
- Stale nodes that tie with the good ones, as with one seed each, are now ready. They cost a client one more request.
- A majority that restarts together behind a firewall, or has missed a rotation, is the fleet by all that it can know. So is a node whose only voter is itself.
