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
}

// Track returns a track's rate and a rise of so many bit/s.
func (c Tariff) Track(t *cache.Track, rise int) overload.Rate {
	return c.payload(float64(t.Rate()+rise), float64(t.PacketRate())+float64(rise)/(8*media.MaxPayload))
}

// payload adds padding and headers to a payload of so many bits and packets a second.
func (c Tariff) payload(payload, packets float64) overload.Rate {
	bits := (1+paddingShare)*payload + 8*(packetOverhead+transport.WireOverhead)*packets
	return overload.Rate{Bits: max(bits, 8*float64(c.LeastCharge)*packets), Packets: packets}
}
