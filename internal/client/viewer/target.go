package viewer

import (
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Target is what to watch and where to ask. It is immutable.
type Target struct {
	doors   dial.Doors
	path    string
	query   url.Values
	wanted  []wanted
	streams int // their number
}

// ParseTarget takes a WHEP endpoint, and the base URLs of other front doors that serve the same path.
// The endpoint's "streams" parameter, if it has one, says how many streams there are.
func ParseTarget(endpoint string, doors []string) (Target, error) {
	all, path, query, err := dial.ParseEndpoint(endpoint, "/whep/", doors)
	if err != nil {
		return Target{}, err
	}
	streams := []string{path[strings.LastIndex(path, "/")+1:]}
	if listed := query["streams"]; listed != nil {
		streams = strings.Split(strings.Join(listed, ","), ",")
	}
	if len(streams) > signal.MaxStreams {
		return Target{}, fmt.Errorf("%d streams are more than the %d that a session carries", len(streams), signal.MaxStreams)
	}
	return Target{doors: all, path: path, query: query, wanted: readWishes(streams, query), streams: len(streams)}, nil
}

// Streams returns the streams' names by their places, with any that have been dropped. Without a "streams" parameter there is one, named by the end of the path.
func (t Target) Streams() []string {
	names := make([]string, len(t.wanted))
	for i, w := range t.wanted {
		names[i] = w.Stream
	}
	return names
}

// Stream returns the name of one.
func (t Target) Stream(place int) string { return t.wanted[place].Stream }

// ticket names the edge that a viewer is leaving. Only one that has played may use it to be let in ahead of newcomers.
type ticket struct {
	text   string
	from   string // the backup to which its session has migrated, if it has
	played bool
}

// url returns where to post an offer at one door. The sightings are by line: the streams' video, then their audio.
func (t Target) url(door string, ticket ticket, after []cursor, sightings ...media.Sighting) string {
	query := maps.Clone(t.query)
	if ticket.text != "" {
		key := "avoid"
		if ticket.played {
			key = "ticket"
		}
		query.Set(key, ticket.text)
		if ticket.from != "" {
			query.Set("from", ticket.from)
		}
		query.Del("edge") // the first choice has had its turn
	}
	if slices.ContainsFunc(after, func(c cursor) bool { return c.set }) {
		t.set(query, "after", func(i int) string { return when(after[i].set, strconv.FormatUint(uint64(after[i].timestamp), 10)) })
	}
	for kind, key := range []string{"seen", "heard"} {
		t.set(query, key, func(i int) string {
			line := kind*t.streams + i
			if line >= len(sightings) || sightings[line].Name == 0 {
				return ""
			}
			s := sightings[line]
			age := strconv.FormatInt(min(s.Age.Milliseconds(), math.MaxUint32), 10)
			if s.Age == media.StillPlaying {
				age = "playing"
			}
			return fmt.Sprintf("%d:%d:%s", s.Name, s.Timestamp, age)
		})
	}
	return strings.TrimSuffix(door+t.path+"?"+query.Encode(), "?")
}
