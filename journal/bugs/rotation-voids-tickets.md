# The last step of a rotation voids the tickets of seated viewers

State: partly fixed

Found by: a model tester of the tools (tools-6)

**How it shows.** A full fleet with `--public` doors rotated its secret, and then an edge died. Its four Go clients on TCP asked again, and got `full` in place of the seats that are kept for failovers. They had no video 15 s later.

**Cause.** A ticket is signed at admission, and `ReadTicket` drops one whose secret has gone.

**Fix.** A process keeps the ticket key of a removed secret for a ticket's life. A ticket that only such a key verifies opens the failover seats, and vouches for no token.

**Cost.** Whoever has a leaked secret can forge such a ticket until the doors restart, which the manual asks for after a leak. It takes a good token as well, unless the door is public.

**Open.** A door that has restarted since step 3 does not have the key. Storing it would let the leak outlast that restart.
The whole fix is for clients to renew their tickets during a rotation, which needs a new signal in the media. There was no time for that.

**Test.** `TestAViewerKeepsItsFailoverSeatThroughARotation` and `TestATicketOfARemovedSecretCountsForADayAndVouchesForNoToken`. `TestAViewerKeepsItsFailoverSeatAtADoorThatStartsAfterARotation` is expected to fail.
