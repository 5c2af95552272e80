# `status` showed free seats while the edge refused as full

State: fixed

Found by: a model tester who ran a fleet as an operator (W39)

**How it showed.** An edge with `--max-mbit 50` refused offers as `full`, and `status` said "16 of 900 seats in service".

**Cause.** It printed the configured seats, which are only one of an edge's limits.

**Fix.** An edge reports how many seats it withholds, and the limit for which it refuses, both from the code that admits. `status` and the fleet page subtract the first, and `status` names the second.
`seats` keeps its meaning in JSON, because a drain's risks are worked out from it. A node of 0.7.1 reports nothing withheld.

**Test.** `status-of-a-full-link` in `internal/sim`.
