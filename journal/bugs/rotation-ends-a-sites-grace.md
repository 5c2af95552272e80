# A rotation took the 6 hours for failovers from tokens that a site had signed

Ids: keeper-4 of 69bb8d33
State: fixed
Found by: a model tester, who killed an edge after step 3

**How it showed.** All four viewers without a backup got 401, "the token has expired".

**Cause.** A ticket that had outlasted its secret vouched for no token, since the secret might have forged that. It cannot forge a site's.

**Fix.** Such a ticket keeps its holder for a token that is signed with a site's key.

**Cost.** Whoever [has read the seals](leaked-secret-keeps-seals.md) with a leaked secret can stretch a real token of the site's by 6 hours.

**Test.** `TestASitesExpiredTokenStillMovesAfterARotation`.
