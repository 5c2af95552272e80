# Good files of revocations were refused on a guess

Ids: access-4, access-8

State: fixed

Found by: a model tester (the fixes to access and the operator's tools)

**How it showed.** The holder `tickets:cup/watch/1042` could not be revoked. A file in UTF-16 that ended in a Gujarati name was refused whole. No node started on either.

**Cause.** The fix of revocation-misread.md made two guesses, a link without its token and a line of UTF-8 after UTF-16, and treated each as a bad line.

**Fix.** A guess decides nothing. Whatever is a name is in force, and a guess is a `Doubt`, which is reported but stops no start and holds no removal back. Both guesses are narrower too.

**Cost.** A name that is a URL with `/watch/` in it warns until it is quoted. Some names in big-endian UTF-16 warn until the line is ended. A node starts, with a warning, on a file to which UTF-8 was added.

**Test.** `TestANameThatLooksLikeALinkIsInForce` and `TestUTF16MayEndInTheByteOfALineEnd` in `control/token`.
