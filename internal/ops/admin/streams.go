package admin

import (
	"context"
	"hash/crc32"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/orders"
	"spillway.example/spillway/internal/ops/status"
)

const (
	pictureCall rpc.Method[pictureRequest, []byte] = "picture"
	// pictureWithin allows a packager to fetch a stream, to wait for its keyframe and to decode that.
	pictureWithin = 6 * time.Second
	// packagersTried bounds the time of a request for a picture.
	packagersTried = 2
)

type pictureRequest struct {
	Stream media.StreamID
	Width  int
}

// Picture returns a stream's latest keyframe as a JPEG. Each stream has its own first packager, which then has the picture for all who ask.
func (s *Service) Picture(ctx context.Context, stream media.StreamID, width int) (jpeg []byte, err error) {
	packagers := peers.Present(s.Members(), fleet.Packager)
	err = signal.Refuse(signal.Unavailable, "pictures are made by a node with --role packager, and none is running")
	first := int(crc32.ChecksumIEEE([]byte(stream.String())) >> 1)
	for i := range min(len(packagers), packagersTried) {
		ctx, cancel := context.WithTimeout(ctx, pictureWithin)
		jpeg, err = pictureCall.Call(ctx, s.Calls, packagers[(first+i)%len(packagers)], pictureRequest{stream, width})
		if cancel(); err == nil || signal.AsRefusal(err).Reason.Status() != signal.Unavailable.Status() {
			break
		}
	}
	return jpeg, err
}

// answering names the nodes of a role that have given a report.
func answering(view status.Fleet, role string) (names []string) {
	for _, node := range view.Nodes {
		if node.State.Reports() && slices.Contains(node.Roles, role) {
			names = append(names, node.Name)
		}
	}
	return names
}

// Choose has a stream's sender of one priority go on air, and stay there whenever it can. Without one, the highest priority is on air again.
// An origin that does not know of that would take the stream back, so every origin that runs must have the order.
func (s *Service) Choose(ctx context.Context, stream media.StreamID, priority *int) (choice status.Choice, err error) {
	view := s.survey.present()
	order := orders.Order{Subject: orders.Subject{Broadcast: stream.Broadcast, Stream: stream.Stream}, Withdrawn: priority == nil}
	needed := answering(view, "origin")
	if choice.Priority = priority; priority != nil {
		if err := view.CheckChoice(stream, *priority); err != nil {
			if signal.AsRefusal(err).Reason == signal.NotLive {
				err = Unless(s.Unreached(ctx, view, fleet.Origin), err)
			}
			return choice, err
		}
		order.Priority = *priority
	} else {
		needed = nil
	}
	choice.Unreached, err = s.Orders.Give(ctx, order, needed)
	return choice, err
}

// Choice returns the latest that Choose was given for a stream.
func (s *Service) Choice(ctx context.Context, stream media.StreamID) (choice status.Choice) {
	order, unreached := s.Orders.Read(ctx, orders.Subject{Broadcast: stream.Broadcast, Stream: stream.Stream})
	if choice.Unreached = unreached; !order.Withdrawn {
		choice.Priority = &order.Priority
	}
	return choice
}

// Record starts or stops a broadcast's recording at every packager that has --record. With nil, their --record-only decides again.
func (s *Service) Record(ctx context.Context, broadcast string, record *bool) (status.Recording, error) {
	view := s.survey.present()
	order := orders.Order{Subject: orders.Subject{Broadcast: broadcast}, Withdrawn: record == nil, Record: record != nil && *record}
	recorders := view.Recorders(broadcast, new(true))
	if order.Record && len(recorders) == 0 {
		return status.Recording{}, signal.Refuse(signal.Unavailable, "nothing was changed, because no packager with --record has answered")
	}
	unreached, err := s.Orders.Give(ctx, order, recorders)
	return status.Recording{Record: record, Recorders: view.Recorders(broadcast, record), Unreached: unreached}, err
}

// Recording says who records a broadcast.
func (s *Service) Recording(ctx context.Context, broadcast string) (recording status.Recording) {
	views := make(chan status.Fleet, 1)
	go func() { views <- s.survey.fleet() }()
	order, unreached := s.Orders.Read(ctx, orders.Subject{Broadcast: broadcast})
	if recording.Unreached = unreached; !order.Withdrawn {
		recording.Record = &order.Record
	}
	recording.Recorders = (<-views).Recorders(broadcast, recording.Record)
	return recording
}
