# A sender that takes no keyframe requests got no goodbye

Ids: K16; N35 of f187c207

State: partly fixed

Found by: real-encoders.md

**How it showed.** It sent into a closed session for 30 s.

**Cause.** ffmpeg hangs for good at a `close_notify`, and was known by its offering neither PLI nor FIR. That also caught every sender of sound alone.

**Fix.** ffmpeg is known by its offer's `o=` line, and all others get the goodbye.

**What remains.** ffmpeg itself: see below.

**Cost.** A build of ffmpeg that changed its `o=` line would hang at the goodbye.

**Test.** `TestOnlyFFmpegIsBrittle` in `internal/rtc/offer`. `TestFFmpegSoonLearnsThatItsSessionHasEnded` in `e2e/encoders` is expected to fail.

## Why no fix is possible

We read the loop in which ffmpeg sends. It reads one datagram for each packet, and has these ways out.

| Way out | Can a server bring it about? |
|---|---|
| No answer to its checks for 30 s | Yes. That is what happens now. Answering a live sender more rarely would bring its expiry nearer, and end healthy sessions at one lost answer |
| Its socket fails | Only by ICMP. The port is shared by all sessions, so the kernel sends none, and a node has no raw socket. A port for each sender would not pass the documented firewall |
| Writing a DTLS datagram back to us fails | Yes, but with the wrong result: see below |

It reads no alert, no RTCP but NACKs, no STUN error, and nothing over HTTP.

**The try that failed.** As its DTLS client we asked for records of 512 bytes (RFC 6066), which OpenSSL grants, and sent a goodbye too long for one. ffmpeg 9.0.2 then noticed at once.
But it takes that failure for the end of its output. With a picture alone it exited with status 0, which would end the documented loop for good at every drain. With sound as well it hung.
