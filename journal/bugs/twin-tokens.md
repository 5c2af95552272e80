# Tokens of one second were one token

Ids: operator-5

State: fixed

Found by: a model tester (operator)

**How it showed.** Revoking one of ten viewers' links shut out most of the others.

**Cause.** Nothing in a token was random, and its expiry is in whole seconds.

**Fix.** Each gets a random `jti`.

**Cost.** A token is about 33 characters longer.

**Test.** `TestTokensThatAreSignedTogetherAreRevokedApart` and `TestTheSecretsAndTokensOfEarlierReleasesStillWork` in `control/token`.
