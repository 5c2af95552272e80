package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
)

// InStream is the part of a path that names a stream.
type InStream struct {
	Broadcast name `path:"broadcast"`
	Stream    name `path:"stream"`
}

func (in InStream) id() media.StreamID {
	return media.StreamID{Broadcast: string(in.Broadcast), Stream: string(in.Stream)}
}

type choiceOrder struct {
	Priority int `json:"priority" minimum:"-1000" maximum:"1000" doc:"That of the sender, or 0 for one that gave none."`
}

type choiceRequest struct {
	InStream
	Body choiceOrder
}

type recordingOrder struct {
	Record bool `json:"record"`
}

type recordingRequest struct {
	InBroadcast
	Body recordingOrder
}

type pictureQuery struct {
	InStream
	Width int `query:"width" minimum:"16" maximum:"3840" default:"640" doc:"The most pixels across."`
}

type image struct {
	ContentType string `header:"Content-Type"`
	Body        []byte
}

func (a *api) addStreams() {
	const stream, recording = "/broadcasts/{broadcast}/streams/{stream}", "/broadcasts/{broadcast}/recording"
	add(a, huma.Operation{
		OperationID: "choose-sender", Method: http.MethodPut, Path: stream + "/on-air", Summary: "Put a standby on air",
		Description: "It takes over at a keyframe, as a higher priority would, so no picture is repeated. The others stand by for it. The order outlasts restarts and the stream's end.",
	}, func(ctx context.Context, in *choiceRequest) (status.Choice, error) {
		return a.fleet.Choose(ctx, in.id(), &in.Body.Priority)
	})
	add(a, huma.Operation{
		OperationID: "withdraw-choice", Method: http.MethodDelete, Path: stream + "/on-air", Summary: "Let the highest priority take the stream back",
	}, func(ctx context.Context, in *InStream) (status.Choice, error) {
		return a.fleet.Choose(ctx, in.id(), nil)
	})
	add(a, huma.Operation{
		OperationID: "get-choice", Method: http.MethodGet, Path: stream + "/on-air", Summary: "Say which sender has been chosen",
	}, func(ctx context.Context, in *InStream) (status.Choice, error) {
		return a.fleet.Choice(ctx, in.id()), nil
	})
	addRaw(a, huma.Operation{
		OperationID: "get-picture", Method: http.MethodGet, Path: stream + "/picture", Summary: "Get a stream's latest keyframe as a JPEG",
		Description: "A packager with ffmpeg makes it, of H.264, H.265 or AV1.",
		Responses:   map[string]*huma.Response{"200": {Description: "OK", Content: map[string]*huma.MediaType{"image/jpeg": {}}}},
	}, func(ctx context.Context, in *pictureQuery) (*image, error) {
		jpeg, err := a.fleet.Picture(ctx, in.id(), in.Width)
		return &image{"image/jpeg", jpeg}, err
	})
	add(a, huma.Operation{
		OperationID: "order-recording", Method: http.MethodPut, Path: recording, Summary: "Start or stop a broadcast's recording",
		Description: "Every packager with --record obeys, whatever its --record-only says, also before the broadcast is live. A recording starts at a keyframe, and stops up to 2 s late. The order outlasts restarts.",
	}, func(ctx context.Context, in *recordingRequest) (status.Recording, error) {
		return a.fleet.Record(ctx, string(in.Broadcast), &in.Body.Record)
	})
	add(a, huma.Operation{
		OperationID: "withdraw-recording", Method: http.MethodDelete, Path: recording, Summary: "Let --record-only decide again",
	}, func(ctx context.Context, in *InBroadcast) (status.Recording, error) {
		return a.fleet.Record(ctx, string(in.Broadcast), nil)
	})
	add(a, huma.Operation{
		OperationID: "get-recording", Method: http.MethodGet, Path: recording, Summary: "Say which packagers record a broadcast",
	}, func(ctx context.Context, in *InBroadcast) (status.Recording, error) {
		return a.fleet.Recording(ctx, string(in.Broadcast)), nil
	})
}
