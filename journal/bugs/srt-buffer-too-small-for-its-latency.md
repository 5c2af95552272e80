# A thick SRT feed with a long latency overflowed its buffer

Ids: wire-5 of bee984ae

State: fixed

Found by: a model tester of the clients and connectors

**How it showed.** At 30 Mbit/s with `--srt-latency 5s`, viewers got 4 of 600 pictures, and the log blamed the encoder.

**Cause.** SRT holds each packet for the whole latency, and the library's buffer took 8,192.

**Fix.** The buffer holds 6 s of the highest bitrate that a feed may have. The script now gets every picture.

**Cost.** A feed with a good token can take about 85 MB for it, where it was 12. That is used only as it fills.

**Test.** `TestTheBufferHoldsTheLongestLatencyAtTheHighestBitrate` in `srt` reads the size that a connection has agreed. Only the script sends that much.
