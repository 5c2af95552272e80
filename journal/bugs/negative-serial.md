# Half of ffmpeg 8.0's starts failed with a bad certificate

Ids: gate-2

State: fixed

Found by: a model tester (the fixes to origins and handshakes)

**How it showed.** 12 of 24 starts exited at once. It had been seen as players-5, and put down to ffmpeg.

**Cause.** Go refuses a certificate with a negative serial number, and half of those that ffmpeg 8.0 makes have one. Only the fingerprint counts in WebRTC.

**Fix.** `godebug x509negativeserial=1` in go.mod. None of 20 starts failed.

**Cost.** None. A program that imports the Go client keeps its own setting.

**Test.** `TestAPeerWithANegativeSerialNumberConnects` in `rtc/transport`.
