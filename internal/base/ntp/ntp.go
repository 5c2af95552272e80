// Package ntp writes times as RTCP does: seconds since 1900, in fixed point with 32 bits of fraction.
package ntp

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// unixEpoch is 1970 in seconds since 1900.
const unixEpoch = 2_208_988_800

// At returns the time of day at t, as it would be had the wall clock never been stepped.
func At(t mono.Time) uint64 {
	nanoseconds := uint64(t.UnixNano())
	return (nanoseconds/1e9+unixEpoch)<<32 | nanoseconds%1e9<<32/1e9
}

// Short returns a duration as a receiver report gives it, in 65,536ths of a second.
func Short(d time.Duration) uint32 { return uint32(d.Seconds() * (1 << 16)) }

// Duration is the inverse of Short.
func Duration(short uint32) time.Duration { return time.Duration(short) * time.Second >> 16 }

// Middle returns the 32 bits by which a receiver report names a sender report.
func Middle(t uint64) uint32 { return uint32(t >> 16) }
