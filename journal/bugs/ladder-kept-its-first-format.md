# A ladder kept the size and frame rate of its first pictures

State: fixed

Found by: a model tester of the gateway (gateway-5, gateway-13)

**How it shows.** A layer of 300 kbit/s ran at 3,600 once the source went from 5 to 60 frames a second. A source that was turned upright was stretched.

**Cause.** ffmpeg fixes each output's size at its start, and x264 with `zerolatency` shares out its bits by the frame rate of that time.

**The fix.** A new ffmpeg begins at an entry point whose size differs, or that ends a group with a frame rate over 30% higher. x264 can go by timestamps, but then holds each picture until the next, so that was not used.

**Cost.** A brief freeze at each such change. The layers overshoot until that entry point. After a fall of the frame rate they use fewer bits than they may. A change of the pixels' shape alone is not noticed.

**Tests.** `TestANewChildBeginsWhenTheSourceTurnsOrSpeedsUp`.
