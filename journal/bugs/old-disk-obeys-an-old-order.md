# A packager on an old state directory obeys an old order for a moment

State: open
Found by: a model tester, in [the outside check](../outside-check-0.8.md)

**How it shows.** A recording is started through the API, the state directories are copied, and the recording is stopped. The packager and one of two origins are then restarted on those copies. In two runs of three, the packager recorded again. In the one that was examined it wrote about 0.15 s, and logged a hole that "the packager was not running". Its API gave the later order throughout.

**Cause, not traced.** It seems to act on the orders on its disk before it has swapped them with another node's.

**Test.** It has none in the repository.
