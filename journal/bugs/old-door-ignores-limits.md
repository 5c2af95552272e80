# A door of 0.7.1 ignores the limits of a plain watch token

Ids: K25 of 46529776

State: fixed

Found by: a model, in designing [a token's limits](../token-terms.md)

**How it shows.** A site signs `streams`, `until`, `max_layer` or `screens` with the watch key, and leaves `"action": "watch"`. A door of 0.7.1 admits that token to every stream, layer and screen until its `exp`.

**What is fixed.** Such a door refuses `"action": "watch-limited"`, which `spillway token`, the example and the manual use, and every token under a JWKS.

**Why the rest has no fix in this release.** The holder chooses the door. An old door checks a token alone, skips the claims that it does not know, and passes on only a name and a fingerprint.
So newer nodes get the same messages for this token as for one without limits, which they must serve during an upgrade. Only the site, which signs it, can make the two differ.

| Option | Verdict |
|---|---|
| New doors refuse such a token, always or while an old door runs | The old door still admits it. Honest holders would be shut out, and no other would |
| A new door revokes such a token when it sees one | That shuts it out everywhere, and only if its holder asks a new door |
| `spillway watch-key` prints a new key, and limits need that | Only sites with the old key have old doors. One that derives its key at each deployment would lose all its viewers at those doors |

**How it ended.** From 0.8.1, a fleet may not have nodes of 0.7.1, and every door of 0.8.0 keeps the limits. The code that kept such tokens from old edges is gone. `watch-limited` still works, since sites sign it.

**Test.** `TestAPreviousDoorKeepsTheLimitsOfASitesPlainWatchToken` in `e2e/upgrade`.
