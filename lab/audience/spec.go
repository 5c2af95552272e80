package audience

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/viewer"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/link"
)

// Spec describes one viewer.
type Spec struct {
	// Profile names the viewer and what it watches. Its LinkRate and LinkDelay are taken from Link.
	check.Profile
	// URL is the WHEP endpoint of any server. Endpoint writes one for Spillway.
	URL string
	// Doors are the base URLs of other front doors to try.
	Doors []string
	Token string
	// Sounds is how many of the streams, from the first, are also heard.
	Sounds int
	// AV1 has it offer that codec too.
	AV1  bool
	Link link.Settings
	// Options can limit the viewer to AES-CM or to TCP. Over TCP only the link's delay and rate apply.
	dial.Options
	// Offload takes whole trains from the kernel (UDP_GRO), as a network card would split them for the server.
	Offload bool
	// FeedbackInterval is the time between transport-cc reports; zero means a browser's.
	FeedbackInterval time.Duration
	// Waits has it look at a Spillway door's list of streams as the player does, and send no offer until one is live.
	Waits bool
	// Stay is how long after its arrival the viewer leaves; zero means when it is told to.
	Stay    time.Duration
	Conduct Conduct
}

// Endpoint returns the URL at which a Spillway front door serves some streams. The edge is a first choice, or empty.
func Endpoint(door, broadcast string, streams []check.Want, edge string) string {
	names := make([]string, len(streams))
	for i, want := range streams {
		names[i] = want.Stream
	}
	query := url.Values{"streams": {strings.Join(names, ",")}}
	if edge != "" {
		query.Set("edge", edge)
	}
	return strings.TrimSuffix(door, "/") + "/whep/" + url.PathEscape(broadcast) + "?" + query.Encode()
}

// hideDoors takes the doors that viewers are not to know out of an answer.
func (a *Audience) hideDoors(grant *dial.Grant, err error) {
	hidden := func(door string) bool { return a.config.OnlyDoors != nil && !slices.Contains(a.config.OnlyDoors, door) }
	if refusal, ok := errors.AsType[*dial.RefusedError](err); ok {
		refusal.Doors = slices.DeleteFunc(refusal.Doors, hidden)
	} else if grant != nil {
		grant.Doors = slices.DeleteFunc(grant.Doors, hidden)
	}
}

func (s *Spec) target() (viewer.Target, error) {
	target, err := viewer.ParseTarget(s.URL, s.Doors)
	if err != nil {
		return target, err
	}
	wishes := target.Wishes()
	if len(wishes) != len(s.Streams) {
		return target, fmt.Errorf("it wants %d streams, but %s serves %d", len(s.Streams), s.URL, len(wishes))
	}
	for i, want := range s.Streams {
		wishes[i].Layer, wishes[i].Height, wishes[i].Paused = want.Layer, want.Height, want.Paused
	}
	return target.With(wishes)
}
