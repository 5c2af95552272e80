# `SpillwaySeatsRunningOut` cannot fire with a reserve

State: fixed

Found by: a model tester of the runbook (night-12)

**How it showed.** Three edges with `--reserve-edges 1` were full at 48 of 60 seats, and refused viewers for 90 s with no alert.

**Cause.** The rule divided by the seats, which take no account of the reserve, the path or the processor.

**Fix.** An edge exports `spillway_room`, from the load that it tells doors and the check of its reserve. The rule divides by that.

**Cost.** None.

**Test.** `TestAnEdgesRoomLeavesOutItsReserve`, and a case in `deploy/alerts_test.yml`.
