# The player on the device check had no stylesheet

State: fixed

Found by: a model, as [a newcomer](../newcomer-0.8.md)

**How it showed.** The page asked for `/assets/check/player.css`, and was refused.

**Cause.** The player finds its stylesheet by its own address, which in a bundle is that of the page's script.

**Fix.** The path names the player's folder.

**Test.** `TestEachBundleOfThePlayerFindsItsStylesheet` in `web`.
