package edge

import (
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
)

// Forecast says how many viewers the edge would admit if it were empty, by the prices and the marks that it admits them by.
func (e *Edge) Forecast(programmes []status.Programme) status.Admission {
	least := status.Admission{Now: min(e.seats, e.seatsBesideReserve()), AfterDeath: e.seats, Limit: signal.Seats}
	for _, programme := range programmes {
		lowest, movers := e.roomsFor(programme, func(o status.Offering) status.Traffic { return o.Lowest })
		admitted := lowest
		if !e.control.controller.LowersWhenFull { // those who have settled keep the layers that they want
			admitted, _ = e.roomsFor(programme, func(o status.Offering) status.Traffic { return o.Best })
		}
		if admitted.Viewers < least.AfterDeath {
			least.AfterDeath, least.Limit = admitted.Viewers, admitted.Limit
		}
		if least.Now = min(least.Now, admitted.Viewers); e.reserved() > 0 {
			least.Now = min(least.Now, e.besideReserve(movers).Viewers)
		}
	}
	return least
}

// roomsFor returns those for viewers who get one layer of each stream, and its audio.
func (e *Edge) roomsFor(programme status.Programme, layerOf func(status.Offering) status.Traffic) (newcomers, movers overload.Room) {
	tariff := e.control.senders.Tariff
	const upkeep = 5 // small packets a second: reports, heartbeats and the answers to checks
	price, keyframe := tariff.Payload(0, upkeep), 0
	for _, offering := range programme {
		for _, track := range []status.Traffic{layerOf(offering), offering.Audio} {
			price = price.Plus(tariff.Payload(float64(track.Bitrate), float64(max(track.Packets, track.Bitrate/(8*media.MaxPayload)))))
			keyframe += track.KeyframeBytes // the streams' may come together
		}
	}
	return e.control.senders.Stated.Forecast(e.control.decided(), e.feed(), tariff.Session(price), float64(8*keyframe))
}
