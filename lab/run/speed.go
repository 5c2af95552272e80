package run

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

// speedViewers on each core fill its caches as a run does, and still leave time to spare on a slow machine.
const speedViewers = 250

// speedScenario leaves the first seconds to the senders and the origin, whose cost is then taken off.
const speedScenario = `
duration: 14s
viewers: %d
fleet: {origins: 1, relays: 0, edges: 1, edge_shards: %d, seats: 100%%}
senders:
  - {stream: game, frame_rate: 60, layers: [{rate: 600kbit}, {rate: 2Mbit}, {rate: 6Mbit}], audio: 96kbit}
  - {stream: cam1, layers: &caster [{rate: 300kbit}, {rate: 1.5Mbit}, {rate: 6Mbit}], keyframes: {phase: 500ms}}
  - {stream: cam2, layers: *caster, keyframes: {phase: 1s}}
  - {stream: cam3, layers: *caster, keyframes: {phase: 1.5s}}
arrivals:
  - {from: 2s, to: 6s, share: 100%%}
`

// Both spans are whole groups of pictures.
var (
	speedIdle   = record.Span{From: 0, To: 2 * record.Second}
	speedSteady = record.Span{From: 7 * record.Second, To: 13 * record.Second}
)

// Speed plays the Tidewater mix on this machine, with a real edge and audience. It returns
// the Gbit/s that they would verify with all its cores busy, at the cost that it measured.
func Speed(ctx context.Context, local Local) (float64, error) {
	load, err := newLoad(new(scenario.Machine), netip.IPv6Loopback())
	if err != nil {
		return 0, err
	}
	cores := load.cores
	s, err := scenario.Parse(fmt.Appendf(nil, speedScenario, speedViewers*len(cores), (len(cores)+1)/2), scenario.Overrides{})
	if err != nil {
		return 0, err
	}
	var own gauge
	local.own, local.load = &own, load
	r, err := Whole(ctx, s, local)
	if err != nil {
		return 0, err
	}
	used := own.account.CPU
	used.Merge(load.account.Stolen) // the kernel charges that to no process
	for _, n := range r.Nodes {
		used.Merge(n.CPU)
	}
	mean := func(s record.Series, span record.Span) float64 { return s.Sum(span) / span.Length().Seconds() }
	busy, gbit := (mean(used, speedSteady)-mean(used, speedIdle))/float64(record.Second), mean(r.Tally.Verified, speedSteady)*8/1e9
	if busy <= 0 || gbit == 0 {
		return 0, errors.New("no viewer got a picture")
	}
	return gbit / busy * float64(len(cores)), nil
}
