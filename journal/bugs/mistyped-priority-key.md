# A publish link with a mistyped priority key replaced the sender on air

Ids: player-1

State: fixed

Found by: a model tester (the player and senders)

**How it showed.** A backup opened a link with `&amp;priority=-1`, `&Priority=-1`, `&prio=-1` or `&priority=`, went live without a priority, and replaced the main sender.

**Cause.** A door refuses those, but the page read only the exact key, and sent a clean query.

**Fix.** The page judges the link's keys as a door does, and refuses to go live until the link is mended or the form has a priority. Passing unknown keys on was not built: a door does not know `amp;priority` once it is escaped.

**Cost.** None.

**Test.** `a publish page whose link has a mistyped priority` in `e2e/browser/publish.test.js`, seen to fail without the fix. The script passes.
