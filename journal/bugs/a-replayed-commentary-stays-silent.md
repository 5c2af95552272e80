# A commentary that plays a file stayed silent after a restart

Ids: feeds-2 of 69bb8d33
State: fixed
Found by: a model tester, who restarted an ffmpeg with a second audio track

**How it showed.** In about half of the restarts the picture was back in 1.7 s, and the commentary was silent for as long as the first run had lasted.

**Cause.** A replay is told from a late connection by its first sample. Only one audio frame in eight is a sample, so a sender of audio alone often went on air without one. The second comparison, with the samples that were on air, knew only video. So the replay was measured as a trail.

**Fix.** That comparison takes the first sample of audio too. The tester's four restarts then had the commentary back in 0.6 to 1.8 s.

**Cost.** None.

**Test.** `TestAReplayOfAudioAloneIsKnownByItsFirstSample`.
