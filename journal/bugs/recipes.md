# The encoder recipes hung, or took a stream back

Ids: clients-4, clients-5, clients-12, players-1, players-2, players-5, players-6, players-10

State: fixed

Found by: model testers (clients; the fixes to the clients)

| How it showed | Cause | Fix |
|---|---|---|
| One ffmpeg stopped its backup 30 s after the primary's node hung | Its `DELETE` has no time limit, and one thread fed both outputs of `tee` | A `fifo` for each output, and `timeout`. A failed output is now opened again |
| `feed.py` never took an RTMP encoder back after a power cut | The dead connection was read for ever | `-rw_timeout` of 3 s |
| A restart loop brought a replaced encoder back, and ended its successor | A restarted ffmpeg looks like a new sender, with the same token. `whip.py` exited with 1 for `replaced` | The loop gives `priority=-1`. `whip.py` exits with 0 |

The server cannot tell a restarted ffmpeg from one that the operator has started to replace the sender on air, so that fix is in the recipe.
The scripts of clients-4 and clients-12 hold copies of the old commands, and still show the bug. With the manual's commands in their place, both pass.

**Tried.** The first fixes had faults of their own.

- An output that `fifo` opened again had no SPS and PPS (players-1). The recipe has `dump_extra`.
- With `priority=0` the restarted loop ended a successor that paused (players-2). Behind `-1` that one stands by.
- `feed.py` exited with 0 if any one session had been replaced (players-10), and asked the other doors only after its own at every look, which took up to 18 s (players-6).
- The `tee` recipe has never worked with ffmpeg 8.0, whose handshake fails there (players-5). The cause was found later, and is in negative-serial.md. The manual names version 9 for `tee`, the one with which it is tested.

**Cost.** A second ffmpeg with the manual's command stands by, and no longer replaces the first.

**Tests.** `e2e/encoders/recipes_test.go`, which reads the ffmpeg commands from the manual, and `looks_test.go` beside it.
