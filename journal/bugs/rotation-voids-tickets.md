# The last step of a rotation voids the tickets of seated viewers

State: open

Found by: a model tester of the tools (tools-6)

**How it shows.** A full fleet with `--public` doors rotated its secret, and then an edge died. Its four Go clients on TCP asked again, and got `full` in place of the seats that are kept for failovers. They had no video 15 s later.

**Cause.** A ticket is signed at admission, and `ReadTicket` drops one whose secret has gone.

**Fix.** None was tried, for lack of time. Tickets would have to be renewed during a rotation.

**Test.** `TestAViewerKeepsItsFailoverSeatThroughARotation` is expected to fail.
