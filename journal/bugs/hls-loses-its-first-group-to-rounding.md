# A stock HLS player never starts, for one stream in about fifteen

State: fixed

Found by: the browser test of stock hls.js, once in CI. Its message was a `TypeError` from the code that describes a failure, which knew only our own player.

**How it showed.** A player that joined a new stream buffered from 2 s on, stood at 0.5 s, and never played. Starting a player at a random moment in a stream's first second gave 7 failures in 120.

**Wrong guesses.** That the index was asked for before the packager had the stream, or before it had video; then that hls.js changed layer before its first frame, and overwrote its own buffer.
Its log showed that the video buffer was already empty after the first segment had been appended.

**Cause.** Timestamps count ticks of 90 kHz since 1970. hls.js sets `timestampOffset` so that the first keyframe of the playlist lies at 0. Chromium truncates the keyframe's time to microseconds in integers, and the offset in floating point, whose step is a quarter of a microsecond at that size.
A time that ends in 8/9 of a microsecond is so rounded down once and up once. The keyframe lands at -1 µs, outside the append window, and is dropped with its group. In all six failures that were examined, the keyframe's position was 8 modulo 9.
A recording that is played from its start has the same arithmetic.

**Fix.** Video times in the boxes are rounded down to 9 ticks, which is exactly 100 µs. Counting from a later epoch would only have made it rarer, and two packagers would have had to agree on that epoch.

**Test.** `TestAPictureThatAPlayerMovesToZeroIsNotBeforeZero`. With the fix, 120 of 120 such starts played.
