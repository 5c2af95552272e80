# A door could stop ordering its first certificate

State: fixed

Ids: S6 of 46529776

Found by: a model's reading of the specifications

**How it showed.** A door that started during an outage of the authority had no HTTPS until it was restarted, while its log said that it would try again.

**Cause.** The library gives an order up if the staging service passes it and the real one fails, and it reviews only certificates that it has.

**Fix.** `Manage` orders again a minute after the library has given up, until there is a certificate. That costs nothing.

**Test.** `TestAFirstCertificateIsOrderedAgainAfterTheLibraryHasGivenUp`, with an issuer that fails in that way. The case with two real authorities was not run again.
