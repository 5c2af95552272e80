package signal

import "time"

// An origin with many senders tells each how much longer than usual to wait, once it is silent, before publishing elsewhere.
// That goes in an RTCP APP packet of this name, as milliseconds in 32 bits, behind each receiver report.
const StaggerPacket = "WAIT"

// LongestSenderStagger leaves time to notice an origin's death, and to go on air elsewhere, within the 5 s that are promised.
const LongestSenderStagger = 2500 * time.Millisecond
