# A session does not migrate if its edge and its first backup fail together

State: open

A session is in a pact with one backup at a time. If both edges fail within about 0.4 s, the second backup has neither the keys nor a bound on the indexes, and does nothing.
Our clients ask again. A stock client has no video, although P5 covers it while any backup survives. The known issue `an-edge-fails-with-its-first-backup` in `internal/sim` shows it.
The first backup is on another machine where there is one, so it takes the loss of two machines.

Two remedies were sketched, and neither was built. Both put each session under leases from both backups, which doubles the leases and the copies of keys.

| Remedy | Difficulty |
|---|---|
| The second backup claims the first's pact on the owner's behalf, and takes over if that wins | A hand-over or a forfeit gives the first backup the session without any vote. So each would have to release the second's hold first, and so would each change of the first pact |
| The first backup keeps a pact with the second in advance, and the second must win both | More pairs of edges, and a message from the first backup for each session |
