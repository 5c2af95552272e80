# An origin that took long to copy the histories never sent a webhook again

Ids: desk-4 of bee984ae

State: fixed

Found by: a model tester of the operator's tools

**How it showed.** Six origins in two zones 600 ms apart had 1,000 ended streams. After a rolling restart, `stream.started` took 61 s, and that lasted. f187c207 passed, since its histories were smaller.

**Cause.** A step of over 10 s was taken for a pause of the process, after which an origin fetches all histories again. That fetch was the slow step.

**Fix.** A pause is measured by a ticker of its own. A slow step only discards its stale reports. The origins' histories are fetched side by side.

**Cost.** None. An origin still sends nothing while it first copies the histories.

**Test.** `TestAnOriginSendsWebhooksHoweverLongItTakesToCopyTheHistories` in `node`.
