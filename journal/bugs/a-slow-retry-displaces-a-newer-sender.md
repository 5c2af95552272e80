# A slow retry displaces a newer sender

Ids: web-14 of f187c207, and plug-1 of 813800dd
State: fixed
Found by: model testers, on the pages and on the clients

**How it showed.** A page whose every offer was slow displaced a sender that had begun after it.

**Cause.** An origin dates an offer by its arrival, less the time that it says it has waited.

**Fix.** A retry adds the time that the last offer took. If it then turns out quicker, or is refused as `replaced`, the sender offers once more with nothing added.

**A try that failed.** The first fix only ever added. After one slow offer, a quick retry was dated before the sender had begun, and lost for good to an earlier sender, even one that had gone (plug-1).

**Cost.** One or two more offers on paths over 0.3 s. Senders that begin closer together than 0.3 s, or than the time that an answer takes back, can still swap.

**Tests.** `TestASenderIsDatedByItsStartHoweverLongItsOffersTake` in `internal/client/publish`, and `e2e/browser/succession.test.js`.
