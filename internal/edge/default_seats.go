package edge

import "spillway.example/spillway/internal/rtc/gcm"

// DefaultSeatBitrate is what each of the default seats stands for, in bit/s.
const DefaultSeatBitrate = 6_500_000

// DefaultSeats returns the seats of an edge that is given no number of them. A shard has as many as one core carries of a 6.5 Mbit/s mix
// with room for a quarter more (docs/reference/performance.md). That depends on vector encryption, and on whether the network card segments the sends.
func DefaultSeats(shards int, unsegmented bool) int {
	switch vectorized := gcm.Vectorized(); {
	case vectorized && !unsegmented:
		return shards * 900
	case !unsegmented:
		return shards * 600
	case vectorized:
		return shards * 380
	}
	return shards * 320
}
