# The admin commands fail inside a pod

State: fixed

Found by: a model tester of the runbook (night-15)

**How it showed.** With the manifests' `SPILLWAY_ADMIN`, `spillway status` failed with `invalid IP-literal`.

**Cause.** The manifests put brackets around any address. A listener takes that, and a URL does not.

**Fix.** The client splits and joins the host and port before it makes the URL.

**Cost.** None.

**Test.** `TestAClientTakesBracketsAroundAnyHostAsANodeDoes`.
