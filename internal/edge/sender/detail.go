package sender

import (
	"math"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/audience"
)

// Detail describes the viewer's link and streams to the operator.
func (tx *Sender) Detail(now mono.Time, limits Limits) (detail audience.Detail) {
	if conn := tx.receiver.conn; conn != nil {
		detail.Link = audience.Link{
			Address: conn.PeerAddress().String(), Transport: "udp", RTT: float64(tx.link.RoundTrip().Microseconds()) / 1000,
			Loss: math.Round(tx.link.Loss(now)*1000) / 1000, Capacity: int(tx.link.Capacity()),
		}
		if conn.OnTCP() {
			detail.Link.Transport = "tcp"
		}
	}
	for i := range tx.streams {
		s := &tx.streams[i]
		if s.dropped {
			continue
		}
		described := audience.Stream{Name: s.id.Stream, Layer: -1, Why: audience.NotLive}
		if p := s.frames.Publication(); p != nil && tx.link != nil {
			described.Layer, described.Layers = s.frames.Rank(), len(s.frames.Layers())
			described.Why = tx.explainLayer(now, s, described.Layer, described.Layers, limits)
		}
		if s == tx.main() {
			detail.Main = len(detail.Streams)
		}
		detail.Streams = append(detail.Streams, described)
	}
	return detail
}

// explainLayer names the limit in Plan that keeps a stream from a higher layer.
func (tx *Sender) explainLayer(now mono.Time, s *stream, rank, layers int, limits Limits) audience.Why {
	canRise := func(lowered int) bool {
		choices := s.choices(make([]*cache.Track, 0, media.MaxLayers), now, lowered)
		return len(choices) > 0 && choices[len(choices)-1] != s.frames.Layer()
	}
	switch {
	case s.soundOnly():
		return audience.AudioOnly
	case rank < 0:
		return audience.Starting
	case s.frames.Target() != s.frames.Layer():
		return audience.Switching
	case rank == layers-1:
		return audience.Best
	case rank >= s.top(s.frames.Layers()):
		return audience.Chosen
	case !canRise(0):
		return audience.SenderStalled
	case !canRise(tx.demand.lowered()), limits.Lowest:
		return audience.EdgeLoad
	case now.Sub(tx.arrival.At) < yieldFor:
		return audience.Starting
	}
	return audience.ThinLink
}
