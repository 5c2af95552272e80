# The player misread sound alone, an ended picture and a paused one

Ids: pages-6, pages-8, pages-10, pages-15, players-7

State: fixed

Found by: model testers (pages; the fixes to the clients)

| How it showed | Cause | Fix |
|---|---|---|
| "Not live" while a caster who had had a picture sent sound alone | A line stopped listening for sound at its first picture | It always listens |
| A listener moved as a newcomer | Only a picture counted as having played | Sound counts |
| A revoked caster's last picture came back at each reconnection | A style hid it in two states of the player | The picture itself remembers that it has ended, until a frame comes |
| Paused videos in the state `playing`, after the player had left the document | `play()` was called only for a new line | What was paused by leaving the document is played again |

**Tried.** The first fix set the picture's own style, and undid every pause, which overrode the embedding site (players-7).

**Cost.** None.

**Tests.** Two in `e2e/browser/recovery.test.js`.
