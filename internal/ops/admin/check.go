package admin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/check"
	"spillway.example/spillway/internal/ops/status"
)

// sizesCall has an origin note the sizes of a stream's frames, and returns those so far by their sender's priority. Their times count from the call.
const sizesCall rpc.Method[media.StreamID, map[int][]check.Frame] = "frame-sizes"

// forecastCall asks an edge how many viewers it would admit.
const forecastCall rpc.Method[[]status.Programme, status.Admission] = "forecast"

const (
	// mostMeasured is how many streams one check measures.
	mostMeasured = 64
	lookEvery    = 20 * time.Second
	// promptReading is the longest round trip whose halves differ too little to matter.
	promptReading = 300 * time.Millisecond
)

// Check judges the fleet, after it has measured the standbys that need it for some time.
func (s *Service) Check(ctx context.Context, viewers int, measure time.Duration) (status.Verdict, error) {
	view := s.survey.present()
	before := view.Streams("")
	streams := slices.DeleteFunc(slices.Clone(before), func(stream status.Stream) bool {
		return measure == 0 || !stream.Live || len(check.Measurable(stream)) == 0
	})
	streams = streams[:min(len(streams), mostMeasured)]
	trails := make([][]status.Trail, len(streams))
	var measuring sync.WaitGroup
	for i, stream := range streams {
		measuring.Go(func() { trails[i] = s.measureTrails(ctx, stream, measure) })
	}
	measuring.Wait()
	if len(streams) > 0 { // the verdict is of the fleet as it is now
		view = s.survey.present()
	}
	var evidence check.Evidence
	now := map[string]status.Stream{}
	for _, stream := range view.Streams("") {
		now[stream.Broadcast+"/"+stream.Name] = stream
	}
	for _, stream := range before {
		if name := stream.Broadcast + "/" + stream.Name; len(now[name].Senders) == 0 {
			evidence.Gone = append(evidence.Gone, name)
		}
	}
	for i, stream := range streams { // a trail is measured against one sender
		if was, is := onAirOf(stream), onAirOf(now[stream.Broadcast+"/"+stream.Name]); was.Origin == is.Origin && was.Rank() == is.Rank() {
			evidence.Trails = append(evidence.Trails, trails[i]...)
		}
	}
	if viewers > 0 {
		evidence.Admissions = s.admissions(ctx, view)
	}
	return check.Judge(view, viewers, evidence), ctx.Err()
}

// admissions asks each ready edge how many viewers it would admit.
func (s *Service) admissions(ctx context.Context, view status.Fleet) map[string]status.Admission {
	var edges []string
	for _, node := range view.Nodes {
		if node.State == status.Ready && node.Has("edge") {
			edges = append(edges, node.Name)
		}
	}
	return peers.Call(ctx, s.Peers, edges, forecastCall, view.Programmes())
}

// onAirOf returns the zero Sender if none is.
func onAirOf(stream status.Stream) (onAir status.Sender) {
	if i := slices.IndexFunc(stream.Senders, func(sender status.Sender) bool { return sender.State == signal.OnAir }); i >= 0 {
		onAir = stream.Senders[i]
	}
	return onAir
}

// measureTrails stops as soon as it has found all of a stream's.
func (s *Service) measureTrails(ctx context.Context, stream status.Stream, measure time.Duration) (trails []status.Trail) {
	from := mono.Now()
	s.readSizes(ctx, stream, from)
	for left := measure; left > 0; left -= lookEvery {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(min(left, lookEvery)):
		}
		if trails = trailsOf(stream, s.readSizes(ctx, stream, from)); !slices.ContainsFunc(trails, func(t status.Trail) bool { return t.LagMS == nil }) {
			break
		}
	}
	return trails
}

func trailsOf(stream status.Stream, sizes map[string]map[int][]check.Frame) (trails []status.Trail) {
	onAir := onAirOf(stream)
	for _, standby := range check.Measurable(stream) {
		trail := status.Trail{Broadcast: stream.Broadcast, Stream: stream.Name, Priority: standby.Rank()}
		if lag, found := check.Lag(sizes[onAir.Origin][onAir.Rank()], sizes[standby.Origin][standby.Rank()]); found && (standby.Rank() != onAir.Rank() || standby.Origin != onAir.Origin) {
			trail.LagMS = new(lag.Milliseconds())
		}
		trails = append(trails, trail)
	}
	return trails
}

// readSizes returns a stream's since some time, by origin and priority. No two nodes' clocks are compared: each reading is dated by the middle of its call.
func (s *Service) readSizes(ctx context.Context, stream status.Stream, from mono.Time) map[string]map[int][]check.Frame {
	const attempts = 3
	all := map[string]map[int][]check.Frame{}
	for _, sender := range stream.Senders {
		all[sender.Origin] = map[int][]check.Frame{}
	}
	var reading errgroup.Group
	for origin, sizes := range all {
		reading.Go(func() error {
			for range attempts {
				began := mono.Now()
				read := peers.Call(ctx, s.Peers, []string{origin}, sizesCall, media.StreamID{Broadcast: stream.Broadcast, Stream: stream.Name})[origin]
				if took := mono.Now().Sub(began); took <= promptReading {
					maps.Copy(sizes, since(read, began.Add(took/2).Sub(from)))
					break
				}
			}
			return nil
		})
	}
	_ = reading.Wait() // an origin that fails has no sizes
	return all
}

// since moves frames by some time, and leaves out those that are then before zero.
func since(read map[int][]check.Frame, by time.Duration) map[int][]check.Frame {
	for priority, frames := range read {
		for i := range frames {
			frames[i].At += by
		}
		read[priority] = slices.DeleteFunc(frames, func(f check.Frame) bool { return f.At < 0 })
	}
	return read
}
