# An edge that stalls again and again holds its joining stock clients

Ids: N24 of f187c207

State: open

Found by: [the outside check](../outside-check.md)

**How it showed.** For 3 s, an edge's process was stopped for 0.5 to 0.9 s at a time, and ran for 20 to 90 ms in between. Stock clients that had just been answered got their first picture after 3.25 to 3.66 s, with no alert.
That breaks P4. They then played normally.

**Cause.** A handshake takes several exchanges, and each waits for the edge to run again. A backup aborts a handshake only if the edge stays silent for a second after losing its pact, and this edge calls its backups each time that it wakes.

**Option, not built.** A backup could abort every handshake whose keys have not come 2 s after the offer. That would also end the handshakes of far viewers on lossy links, which would have succeeded.

**Test.** `TestKnownIssues/a-stuttering-edge-holds-its-joiners`.
