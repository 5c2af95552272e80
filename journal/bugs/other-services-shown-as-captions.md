# The player showed XDS and the text service as captions

State: fixed

Found by: a model tester of the gateway (gateway-14)

**How it showed.** A programme's name appeared in the middle of a caption on CC3. On CC1, a page of the text service replaced the caption.

**Cause.** The player passed all of CEA-608's data to a library that knows no XDS, and that writes text mode to the screen of the captions.

**Fix.** `Sieve` in `captions.js` follows which service each field is sending, and passes on only captions.

**Test.** "XDS and the text service are not shown as captions" in `web/test/captions.test.js`.
