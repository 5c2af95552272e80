# A surge that was over kept a sixth of a stated link idle

State: fixed

Found by: the simulation, in seed 63 of `surge-stated-bits`

**How it showed.** Two edges with front doors refused newcomers and lowered nearly all viewers while their links were half idle.

**Cause.** What the path carries beyond the viewers' layers is a mean over about 3 s. It still held the handshakes and the catching up of a crowd that had stopped coming. Only its requests were taken out.

**Fix.** That overhead counts for no more than the last group has shown, and 5% of the path. In that seed an edge had room for 30 viewers, where it had room for 25. All of 140 seeds pass.

**Not kept.** A higher floor under the fill cured this seed too, and only by margin. With it, seed 4 told a newcomer `queued` as a crowd left: its door had no credit while a leaver's offer was still under way. That was not traced further.
