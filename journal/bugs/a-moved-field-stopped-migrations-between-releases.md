# A field that was moved stopped migrations between releases

State: fixed

Ids: terms-6 of 8884faa1

Found by: a model tester of recent fixes, minutes after the change. No release had it

**How it showed.** An edge of 46529776 took over no session of the new build, and logged a decoding error. A drain or a death during an upgrade left 6 of 6 stock players without video.

**Cause.** To save padding, a new field of `offer.Format` was put before an old one. That struct goes to backups by the position of its fields, which nothing beside it said, and no quick test checked.

**Fix.** The flag is now at the end of `offer.Line`. That costs nothing.

**Test.** `TestEveryPackedFieldIsWhereThePreviousReleaseHasIt` compares every struct that travels so with a list that 46529776 wrote.
