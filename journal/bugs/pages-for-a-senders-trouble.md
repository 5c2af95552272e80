# Two alerts paged for viewers who had no trouble

Ids: desk-4

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** A standby's lossy uplink paged "for every viewer". A sender with `apart` that waited for its origin paged as refused viewers, and the runbook said to start edges.

**Cause.** An origin's series did not say whether their sender was on air, and a door counted all offers together.

**Fix.** The gauge `sender_on_air`, and a counter of senders' refusals. Each case has a warning of its own.

**Cost.** A dashboard that wants senders' refusals needs the new counter.

**Tests.** `deploy/alerts_test.yml`; `TestARefusedSenderIsNotCountedAsAViewer` in `node`.
