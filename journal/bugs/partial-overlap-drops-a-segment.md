# Where two packagers' segments overlapped in part, one was dropped whole

State: fixed
Found by: a model tester, on real processes (restore-14)

**How it showed.** Two packagers took turns on one prefix. The export lacked 309 audio packets that the bucket had, in 12 holes. This may also be why earlier campaigns' exports lacked a second.

**Cause.** Of two overlapping segments, the earlier was kept, even if it had been cut short.

**Fix.** The later one's other frames become a file and a line of their own: in a directory when its packager next opens it, and in a bucket at the recording's end. `export` makes them in memory until then. Cutting them only in replays would have left the plain playlists short.

**Cost.** One read and one small file for each such joint. Until then a replay lacks those frames.

**Test.** `TestTheUnionOfTwoPackagersHasEveryFrameThatEitherHas`.
