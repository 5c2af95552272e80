# Players are sent to a balancer that has no HLS

State: fixed

Found by: a model tester of the runbook (night-10)

**How it showed.** A packager joined the runbook's fleet with its common `SPILLWAY_URL`. Players were sent to the balancer and got 404, with no warning.

**Cause.** `--hls-url` defaults to `--url`.

**Fix.** The packager warns if that is also the address of a node that is no packager, and the runbook asks for `--hls-url`.
The default stays, and those players fail until the operator acts. A node cannot know whether the balancer passes `/hls/` on, and fleets in which it does must keep working.

**Cost.** Such a fleet gets the warning until it gives `--hls-url`.

**Test.** `TestANodeWarnsOfAnAddressAtWhichClientsFail`.
