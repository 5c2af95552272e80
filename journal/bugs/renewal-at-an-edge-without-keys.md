# A site's token could not be renewed at an edge without a door

Ids: accounts-2

State: fixed

Found by: a model, reading the code

**How it showed.** The manual gives `--token-keys` to the nodes with a front door. A renewal to such a token got 401 at any other edge, so a session with `until` could not be lengthened.

**Cause.** The node that holds a session checks its renewal, since only that knows what the token must allow.

**Fix.** The door checks a site's signature, dates, audience and issuer, and says so in its call. The edge then reads the claims, and checks the rest.

**Cost.** None for tokens under the fleet's own keys.

**Test.** `TestASessionIsRenewedToASitesTokenAtAnEdgeThatLacksItsKeys`.
