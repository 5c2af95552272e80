# Five answers differed from the manual

Ids: access-15 of f187c207

State: fixed

Found by: a model tester of access

**How it showed.** A revoked or drained sender's status was 404. Pages could not read `Spillway-Origins`. A sender's offer was refused after 2.7 s. Two of a door's limits gave other reasons than the table of limits said.

**Cause.** Only the origin's own limits were remembered as endings. The header was not exposed. The offer's time began after the origins had been asked about the last session.

**Fix.** The first three are mended in the code. For the last two the table of limits was wrong, and was corrected: it contradicted the table of reasons, by which clients act on `busy` and `rate-limited`.

**Cost.** A revoked sender of ours stops at once, without one more offer.

**Tests.** `TestASendersStatusSaysWhyItWasClosed` and `TestASendersOfferIsRefusedInTimeWhileNoOriginAnswers` in `internal/node`.
