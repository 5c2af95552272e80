# The pages gave false reasons

Ids: W41

State: fixed

Found by: a model tester

| What a page said | Cause | Fix |
|---|---|---|
| "The broadcast is full", when an ended stream was chosen in HLS | With nothing playing, the player fell back on its reason for not using WebRTC | A change of the main picture asks a door at once, and a stream that is not listed is `not-live` |
| "Not live yet", over a main picture that froze on the return from HLS | Any picture that could start ended HLS. A thumbnail starts from the edge's cache at once, but the main picture must wait for a keyframe after its last frame. With groups of 8 s it froze for 6.5 s | HLS plays on until the main picture can be carried on |
| "Replaced", to a caster who was never on air | The server has one reason for being outranked and for being replaced | The page says "Not on air" unless it may have been on air |
| "No viewers yet", beside five | The chart needs two points, and said that of any broadcast with fewer | It says that only of one without a session |

The fleet page's count of seven viewers where there were five is the edge's, and has a file of its own.

**Test.** "on its return from HLS ..." in `e2e/browser/fallback.test.js`, and one test each in `web/test/fallback.test.js`, `words.test.js` and `fleet.test.js`. All four fail without their fixes.
Two waits in `succession.test.js` were for the word "Replaced" at a page that had never sent. They now wait for the reason's own text.

**Review.** A model reviewer who did not write the change found the first of those waits stricter than before. The second would also have passed on a page that was still reconnecting, so it now demands one of the two final headings.
