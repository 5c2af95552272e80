# A public door or packager leaves service for want of voters

State: fixed

Found by: a model tester

**How it showed.** A `--public` door or packager that started while voters were missing failed `/readyz?balancer` and `/hls/readyz`, though its viewers show no token.
Neither a Kubernetes Service nor Varnish has a fallback, so a fleet that had never revoked anybody could lose all its doors. Without `--state-dir`, 0.7.1 kept them.

**Cause.** Those probes asked whether the node accepts tokens, and not whether it accepts viewers.

**Fix.** They pass at a public node. The door's own `/readyz` still fails, since haproxy then sends senders to a door that can take them, and falls back to this one when there is none.

**Test.** `TestAPublicNodeThatAcceptsNoTokenStaysInServiceForItsViewers`.
