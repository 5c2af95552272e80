# On Kubernetes, viewers get no reason while every origin is down

State: fixed

Found by: a model tester of the runbook (night-11)

**How it showed.** With all origins down, every door failed its probe. The Service had no endpoint, and closed viewers' connections.

**Cause.** The probe failed for faults of the whole fleet, and a Service has no fallback as haproxy does.

**Fix.** The manifests probe `/readyz?balancer`. A door also passes that while gossip has no origin alive and it reaches most other doors. One that is cut off by itself still fails.
It is a query and not a new path, so that the manifests work with an image of 0.7.0.

**Cost.** The doors can drop out for the seconds between losing their feed and gossip giving the origins up.

**Test.** `TestADoorStaysInServiceWhileTheFleetHasNoOrigin`.
