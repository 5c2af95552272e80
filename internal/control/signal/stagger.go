package signal

import "time"

// StaggerPacket names the RTCP APP packet that an origin with many senders puts behind each receiver report. It holds how much
// longer than usual the sender is to wait, once the origin is silent, before publishing elsewhere, as milliseconds in 32 bits.
const StaggerPacket = "WAIT"

// LongestSenderStagger leaves time to notice an origin's death, and to go on air elsewhere, within the 5 s that are promised.
const LongestSenderStagger = 2500 * time.Millisecond
