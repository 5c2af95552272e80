package sender

import (
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

// A packet takes packetOverhead bytes for RTP and SRTP, and its payload grows by paddingShare at most.
const packetOverhead, paddingShare = 36, 0.06

// Tariff turns media into what the port will charge for it.
type Tariff struct {
	LeastCharge int // bytes a packet
	// Exact says that the path's bitrate is stated. Padding then stops before that is full, and large packets make up for small ones.
	Exact bool
	// Unpadded says that the port sends by rings, where padding would save nothing.
	Unpadded bool
}

// Track returns a track's rate and a rise of so many bit/s.
func (c Tariff) Track(t *cache.Track, rise int) overload.Rate {
	return c.Payload(float64(t.Rate()+rise), max(float64(t.PacketRate())+float64(rise)/(8*media.MaxPayload), 0))
}

// Payload adds padding and headers to a payload of so many bits and packets a second.
func (c Tariff) Payload(payload, packets float64) overload.Rate {
	rate := overload.Rate{Bits: payload + 8*(packetOverhead+transport.WireOverhead)*packets, Packets: packets}
	if c.Exact {
		return rate
	}
	if !c.Unpadded {
		rate.Bits += paddingShare * payload
	}
	return c.Session(rate)
}

// Session returns the charge for all of a session's tracks together.
func (c Tariff) Session(tracks overload.Rate) overload.Rate {
	return overload.Rate{Bits: max(tracks.Bits, 8*float64(c.LeastCharge)*tracks.Packets), Packets: tracks.Packets}
}
