# A replay that has ended plays on after its token is revoked

Ids: keeper-6 of 69bb8d33
State: open
Found by: a model tester, who revoked the holder of a replay in hls.js

**How it shows.** 20 to 28 s after a revocation or `until`, the player still showed frames and fetched segments, while the index answered 403.

**Cause.** The token is checked at playlists, and a player loads one that has ended only once. The addresses of segments have no token and no expiry, so that a cache needs one copy.

**Options.** None was built.

- An expiry in the address stops every paused or long replay, also with a good token, since a stock player never reloads the playlist. One as long as the token's life does nothing for a revocation, and gives each viewer its own copy in a cache.
- A playlist without an end tag is reloaded, but players then begin at its end and never finish.
- A token in each segment's query would work at the packager. But caches that follow the manual keep the query in their key, and would fetch each segment for each viewer. They would all need the rule that `deploy/varnish.vcl` has for playlists, which changes what operators have set up. This is the fix to try, with an upgrade step.

The manual promised that such a player stops, and now says that it does not.

**Test.** `TestAnEndedReplayStopsWhenItsHolderIsRevoked` in `internal/node` is expected to fail.
