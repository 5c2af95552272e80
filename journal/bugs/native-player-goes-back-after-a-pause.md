# Chromium's own player goes back 8 s after a sender's pause

Ids: spool-9 of 880e22cd

State: open

Found by: a model tester of recent fixes to the packager

**How it shows.** A sender pauses for 2.5 to 9 s, about 3 s after the player has joined. The player then shows its pictures again from where it began, which breaks P2. That struck one or two of ten staggered players in each of 11 runs, and bee984ae has it too.

**Cause.** It was not traced beyond the player's requests. The playlists are in order. The player runs dry just as a reload brings nothing new, never fetches the segment before the pause, and returns to the start of its buffer.

**What was tried.** Keeping the AAC playlist through a pause, which was the first suspect, did not cure it. There was no time for another try.

**Test.** There is none. It needs the real browser, and a pause at the right moment of its reloads. We know of nothing wrong in the playlists that a deterministic test could check.
