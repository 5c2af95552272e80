# All commentaries play at once while their stream is away

State: fixed

Found by: a model tester of the pages (web-3)

**How it shows.** `game`, `game.es` and `game.fr` came from separate senders, and `game` stopped for 10 s. Both commentaries played and became tiles, and the menu went. After `game` returned, all three played for 3 to 7 s. The same happens if the commentators start first.

**Cause.** A door's `Commentaries` names a commentary only beside a live stream, so that a broadcast of nothing else can be played. The player follows the door's list.

**Fix.** The player keeps what it knows of a commentary while the door's list cannot tell.

For a player that starts meanwhile, the door lets the first of `game.es` and `game.fr` take the stream's place, and names the other as its commentary.

**Cost.** The menu calls the first one "Original" until `game` is live. Only languages of two letters count, since `mic.1` and `room.mix` may belong to a broadcast of several audio streams. So may `es` and `fr` with nothing beside them. Those all play.

**Tests.** "commentaries stay commentaries while their stream is away" in `web/test/lineup.test.js`. The test after it, and `TestACommentaryIsAudioAloneThatIsNamedForItsLanguage` in `internal/control/frontdoor`.

**Review.** A model reviewer who did not write the change read the replacement of the player's expected failure. That mocked a reply which only a door of 0.7.0 now gives. The door's new rows and the player's new test meet at the same form of reply, and together are as strict.
