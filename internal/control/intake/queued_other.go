//go:build !linux

package intake

import (
	"net"
	"time"
)

// kernelQueuedFor is zero, since only Linux says.
func kernelQueuedFor(net.Conn) time.Duration { return 0 }
