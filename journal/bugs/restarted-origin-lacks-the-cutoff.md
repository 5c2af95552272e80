# A replaced sender came back through a restarted origin

Ids: cascade-6 of f187c207

State: fixed

Found by: a model tester (cascade)

**How it showed.** After 1,500 past streams, up to 4 of 8 replaced senders were on air again.

**Cause.** Children repeat their records in turn, so the origin lacked a stream's cutoff for up to 100 s, and took that for none.

**Fix.** The origin asks its children about the stream, and the sender waits until they have had time to answer. An ask puts the stream's record into every report.

**Cost.** A sender that publishes again with `resume=` after its stream has ended may wait one more round of reports.

**Tests.** `TestARestartedOriginAsksWhetherASenderWasReplaced`.
