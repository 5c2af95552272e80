package dial

import (
	"context"
	"encoding/json"
	"net/http"

	"spillway.example/spillway/internal/client/retry"
)

// LayerChoice is the highest wanted layer of each stream in a viewer's session.
type LayerChoice struct {
	Layers []int `json:"layer"`
	// Serial rises with each choice, so that an edge can ignore one that a slow door brings late.
	Serial uint32 `json:"serial,omitempty"`
}

// SetLayers tells a session's edge of a choice: at the door that granted it, and at the next whenever one fails or is slow.
func (s Signaller) SetLayers(ctx context.Context, location string, doors Doors, choice LayerChoice) error {
	body, err := json.Marshal(choice)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, retry.Timeout)
	defer cancel()
	// A door of an earlier release that has yet to hear of the edge says that there is no such session.
	return s.doAtAnyDoor(ctx, http.MethodPatch, location, doors, "application/json", string(body), http.StatusBadRequest)
}
