# A sender's break counts as recorded time

Ids: shelf-5 and part of shelf-4, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** One packager was down only during a sender's break of 30 s, and another had missed the first 16 s. Both sent viewers to the second, which had half of the pictures. The list of recordings gave 40 s for a replay of 15 s.

**Cause.** `Recording.Covered` counted the whole time for which a last frame was held.

**Fix.** A segment counts until its take ends, and for at most the 4 s that a replay lists of it.

**Cost.** Slides without audio that are over 4 s apart count for less than they play.

**Test.** `TestABreakDoesNotCountAsRecorded`.
