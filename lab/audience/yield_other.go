//go:build !linux

package audience

import "time"

// yield does nothing, as threads have no priorities of their own here.
func yield() (sleep func(time.Duration)) { return time.Sleep }
