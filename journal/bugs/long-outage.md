# After an outage of over 32,768 packets the picture never came back

Ids: field-3

State: fixed

Found by: a model tester (field)

**How it showed.** ffmpeg at 20 Mbit/s was cut off for 18 s, and stayed dark and `on-air`.

**Cause.** SRTP guessed the rollover count wrongly from then on. Where it did not, the assembler took the new numbers for old ones.

**Fix.** After a packet fails to open, `Keys` tries the source's next packet with up to eight later counts. The assembler takes an old number with a timestamp over 1 s ahead for one of the next lap.

**Cost.** One more packet is lost. Forged packets from a checked address cost up to nine decryptions each.

**Test.** `TestPacketsOpenAgainAfterAnOutageOfAnyLength` in `internal/rtc/transport`, and `TestThePictureReturnsAfterAnOutageOfAnyNumberOfPackets` in `internal/origin`.
