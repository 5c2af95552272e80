# Ctrl-C did not stop the manual's ffmpeg loop

Ids: senders-9

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** The stream was on air again 2.5 s after each press.

**Cause.** ffmpeg catches SIGINT and exits with 255, so an interactive bash carries on with the loop.

**Fix.** The loop runs in `sh`, with a trap. The find's script cuts only the loop's own lines out of the manual, and passes when it takes the whole block.

**Tried.** A trap in a subshell, which passed under `bash -c` and does nothing in an interactive bash; the test now types into a terminal. Ending at status 255 was not taken, since ffmpeg also exits so when a local firewall refuses a packet.

**Cost.** None.

**Test.** `TestCtrlCEndsTheLoopAroundFFmpeg` in `e2e/encoders`.
