# An edge gave up a layer just before the origin did

State: fixed

**How it showed.** Once pictures no longer waited for the next, `TestRepairOfTheTopLayerOnly` failed in 13 of 30 runs. After nearly every loss on the low layer, its viewer was sent a group of the top one.

**Cause.** The origin waits 700 ms for a repair, from when it notices the loss. The edge called a layer stopped after 700 ms too. The other layers' extra frame of delay had made that a tie.

**Fix.** The edge waits two frames longer, and 100 ms at most. A viewer of a layer that has really stopped waits that much longer too.

**Test.** The same, which passed 4 runs of 4 in about 6 s each, where it had taken 12 s or more.
