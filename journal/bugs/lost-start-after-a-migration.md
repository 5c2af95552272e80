# The Go client froze for another group if it lost a backup's first packet

State: fixed

Found by: real processes, with 5% loss each way and a sender that ignores keyframe requests

**How it showed.** After an edge's death, audio was back in 0.3 s. A few viewers' video froze for 3.0 to 3.7 s with a keyframe every 2 s, and they reported `packet-loss`.

**Cause.** A takeover makes the sequence numbers jump. The assembler went on at the first packet that it saw, and refused all before it. The edge sent the keyframe's start again, in vain.
At the start of a track the assembler already waited for such packets.

**Fix.** It now waits for them after a jump too. It still does not ask for them. In one run each, with 80 viewers, the longest freeze fell from 3.0 s to 1.9 s, and the reports of `packet-loss` from 2 to none.
The lab's viewers share the assembler. Whether browsers take such a start was not measured.

**Test.** `TestAStartThatIsLostAfterAJumpIsAwaitedToo` in `internal/media/assemble`.
