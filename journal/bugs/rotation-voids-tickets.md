# The last step of a rotation voids the tickets of seated viewers

State: fixed

Found by: a model tester of the tools (tools-6)

**How it shows.** A full fleet with `--public` doors rotated its secret, and then an edge died. Its four Go clients on TCP asked again, and got `full` in place of the seats that are kept for failovers. They had no video 15 s later.

**Cause.** A ticket is signed at admission, and `ReadTicket` drops one whose secret has gone.

**First fix.** A process kept the ticket key of a removed secret for a ticket's life. A door that restarted had lost it, and until then a leaked secret could forge tickets.

| Option | Verdict |
|---|---|
| Store the removed key | The leak would outlast the restart too |
| Clients renew their tickets during a rotation | It needs a new signal in the media, every viewer makes a request within the operator's step, and no older client benefits |
| Each door signs with an Ed25519 key of its own | It adds a signature to every join, and is no safer: whoever can call nodes with a valid secret could add a key |
| **A seal under a random key that only nodes' memories hold** | Chosen. It costs one HMAC, and needs nothing of clients |

**Fix.** A ticket has a seal in its header, which older doors ignore. If no secret in force verifies the ticket, the seal counts, and the ticket vouches for no token. The removed secret itself opens nothing.
The keys are a [replica](../replica.md) without a file. Nodes exchange them as they start, whenever a secret changes, and every ten minutes.

**Limits.** Somebody who called the nodes' link port with the leaked secret, before its removal, [has the keys of that time](leaked-secret-keeps-seals.md). Tickets from doors of 0.7.1 have no seal, so finish an upgrade before a rotation.

**Tests.** `TestAViewerKeepsItsFailoverSeatAtADoorThatStartsAfterARotation`, which was an expected failure, the tests beside it, and `TestATicketOutlastsItsSecretWhichThenOpensNothing`.
