package dial

import (
	"context"
	"encoding/json"
	"net/http"

	"spillway.example/spillway/internal/client/retry"
)

// Choice is what a viewer wants on the lines of its session. Each list has an item for each line, or none to change nothing.
type Choice struct {
	Layers  []int     `json:"layer,omitempty"`
	Heights []int     `json:"height,omitempty"`
	Mute    []bool    `json:"mute,omitempty"`
	Pause   []bool    `json:"pause,omitempty"`
	Drop    []bool    `json:"drop,omitempty"`
	Streams []string  `json:"streams,omitempty"`
	After   []*uint32 `json:"after,omitempty"`
	// Serial rises with each choice, so that an edge can ignore one that a slow door brings late.
	Serial uint32 `json:"serial,omitempty"`
}

// Choose tells a session's edge of a choice: at the door that granted it, and at the next whenever one fails or is slow.
// It reports whether the edge has taken all of it. Nodes of release 0.7.1 take only the layers and the muting.
func (s Signaller) Choose(ctx context.Context, location string, doors Doors, choice Choice) (whole bool, err error) {
	body, err := json.Marshal(choice)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, retry.Timeout)
	defer cancel()
	// A door that has yet to hear of the edge may say that there is no such session, so only a bad request settles it.
	reply, err := s.doAtAnyDoor(ctx, http.MethodPatch, location, doors, "application/json", string(body), http.StatusBadRequest)
	return reply.header.Get("Spillway-Lines") != "", err
}
