# Revocations are lost with the voters' disks, though other nodes hold them

State: fixed

Found by: reading the design

**How it shows.** Every voter restarts with an empty state directory. Their doors, and those of nodes that start later, admit holders whose revocation was confirmed.

**Cause.** Nodes copied only from the voters.

**Fix.** [A voter fetches from any node that holds more](../fleet-revocations.md#when-every-voter-loses-its-disk).

**Test.** The schedule `revocations-voters-wiped`.
