package status

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/audience"
)

// Page is what every list of the API has beside its items.
type Page struct {
	Total     int      `json:"total" doc:"How many match, on all pages together."`
	Next      string   `json:"next,omitempty" doc:"Give this as after= for the next page. The last page has none."`
	Unreached []string `json:"unreached" doc:"The nodes that did not answer, and may have more."`
}

// Broadcast is one that has a sender, or has lately had viewers.
type Broadcast struct {
	audience.Broadcast
	Live    bool     `json:"live" doc:"One of its streams is on air."`
	Streams []string `json:"streams" doc:"Those that have a sender."`
}

// Stream is one that has a sender.
type Stream struct {
	Broadcast string   `json:"broadcast"`
	Name      string   `json:"name"`
	Live      bool     `json:"live" doc:"A sender is on air."`
	Senders   []Sender `json:"senders"`
}

// Usage is what a broadcast's WebRTC viewers have had.
type Usage struct {
	Broadcast    string    `json:"broadcast"`
	First        time.Time `json:"first,omitzero" doc:"When it was first watched."`
	Last         time.Time `json:"last,omitzero" doc:"When it was last watched."`
	Sessions     int64     `json:"sessions"`
	WatchSeconds float64   `json:"watch_seconds"`
	Bytes        int64     `json:"bytes" doc:"Of the media sent to viewers, with repairs."`
}

// Unreached names the nodes with one of some roles that have not answered.
func (f Fleet) Unreached(roles ...string) []string {
	names := []string{}
	for _, node := range f.Nodes {
		if node.State == Unreachable && slices.ContainsFunc(roles, node.Has) {
			names = append(names, node.Name)
		}
	}
	return names
}

// Has reports whether the node has a role.
func (n Node) Has(role string) bool { return slices.Contains(n.Roles, role) }

// Streams returns those of a broadcast, or of all for the empty name.
func (f Fleet) Streams(broadcast string) (streams []Stream) {
	for _, sender := range f.Senders { // they are sorted by stream
		if broadcast != "" && sender.Broadcast != broadcast {
			continue
		}
		if n := len(streams); n == 0 || streams[n-1].Broadcast != sender.Broadcast || streams[n-1].Name != sender.Stream {
			streams = append(streams, Stream{Broadcast: sender.Broadcast, Name: sender.Stream})
		}
		stream := &streams[len(streams)-1]
		stream.Senders, stream.Live = append(stream.Senders, sender), stream.Live || sender.State == signal.OnAir
	}
	return streams
}

// AllBroadcasts returns those that have been counted, and those that only have a sender.
func (f Fleet) AllBroadcasts() (all []Broadcast) {
	places := map[string]int{}
	add := func(figures audience.Broadcast) {
		places[figures.Name], all = len(all), append(all, Broadcast{Broadcast: figures, Streams: []string{}})
	}
	for _, figures := range f.Broadcasts {
		add(figures)
	}
	for _, stream := range f.Streams("") {
		if _, counted := places[stream.Broadcast]; !counted {
			add(audience.Figures{Broadcast: stream.Broadcast}.Describe())
		}
		b := &all[places[stream.Broadcast]]
		b.Streams, b.Live = append(b.Streams, stream.Name), b.Live || stream.Live
	}
	return all
}
